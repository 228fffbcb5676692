package cli

import (
	"context"
	"os"
	"sync/atomic"
	"testing"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
)

// compactingNode has a disk whose guest has gone, and whose overlay is still shrinking.
type compactingNode struct {
	nodeapi.Node
	freed atomic.Int64
}

func (n *compactingNode) Disk(context.Context, string) (*nodeapi.Disk, error) {
	return &nodeapi.Disk{ID: "id", VM: "vm", Job: os.Getpid(), Written: true, Revision: "1", OverlayBytes: 1<<30 - n.freed.Add(4096)}, nil
}

func TestCompactionIsNoUseOfAJobsDisk(t *testing.T) {
	users := diskUsers{node: serveNode(t, new(compactingNode)), disk: nodeapi.Disk{ID: "id", VM: "vm"}}
	agent := process.Of(startClient(t, "agent"))
	if left := users.await(t.Context(), func() []process.ID { return []process.ID{agent} }); len(left) > 0 || !users.fresh {
		t.Errorf("the leftovers are %v, and the disk is %+v", left, users.disk)
	}
}
