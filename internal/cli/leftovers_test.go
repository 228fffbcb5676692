package cli

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
	"swarmboot/test/must"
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

// startClient returns the PID of a process that has an argument.
func startClient(t *testing.T, argument string) int {
	client := exec.CommandContext(t.Context(), "sh", "-c", "echo; read line", "sh", argument)
	must.Get(client.StdinPipe())
	started := must.Get(client.StdoutPipe())
	must.Do(client.Start())
	t.Cleanup(func() { _ = client.Wait() })
	must.Get(started.Read([]byte{0}))
	return client.Process.Pid
}

func serveNode(t *testing.T, node nodeapi.Node) nodeapi.Client {
	data := must.Get(os.MkdirTemp("", "node")) // TempDir's paths can be too long for a socket
	server := nodeapi.NewServer(node, slog.New(slog.DiscardHandler))
	t.Cleanup(func() { server.Close(); os.RemoveAll(data) })
	go server.Serve(must.Get(nodeapi.Listen(nodeapi.Socket(data), nil))) //nolint:errcheck // it is closed
	return nodeapi.Client{Data: data}
}
