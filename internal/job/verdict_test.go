package job

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"swarmboot/internal/node/clients"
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
	t.Parallel()
	j := Job{Node: serveNode(t, new(compactingNode)), Log: slog.New(slog.DiscardHandler), Disk: nodeapi.Disk{ID: "id", VM: "vm"}}
	agent := process.Of(startClient(t, "agent"))
	if verdict := j.judge(t.Context(), func() []process.ID { return []process.ID{agent} }); verdict.Overruled != nil {
		t.Error(verdict.Overruled)
	}
}

// restartingNode restarts during its second answer, which comes once the job's wait is over. Its figures then start again.
type restartingNode struct {
	nodeapi.Node
	socket  string
	answers atomic.Int64
}

func (n *restartingNode) Disk(context.Context, string) (*nodeapi.Disk, error) {
	disk := &nodeapi.Disk{ID: "id", VM: "vm", Job: os.Getpid(), Written: true, Revision: "second run"}
	switch n.answers.Add(1) {
	case 1:
		disk.Revision = "first run"
	case 2:
		time.Sleep(settleTime)
		return disk, os.Chtimes(n.socket, time.Now(), time.Now())
	}
	return disk, nil
}

// N2820: the new figures of a node that had restarted passed for a leftover's use of the disk.
func TestARestartOfTheNodeIsNoUseOfAJobsDisk(t *testing.T) {
	t.Parallel()
	node := new(restartingNode)
	j := Job{Node: serveNode(t, node), Log: slog.New(slog.DiscardHandler), Disk: nodeapi.Disk{ID: "id", VM: "vm"}}
	node.socket = nodeapi.Socket(j.Node.Data)
	watchdog := process.Of(startClient(t, "watchdog"))
	if verdict := j.judge(t.Context(), func() []process.ID { return []process.ID{watchdog} }); verdict.Overruled != nil {
		t.Error(verdict.Overruled)
	}
}

// X121 and X122: the verdict went by a process's age and arguments.
func TestAJobIsJudgedByWhoHasItsDiskOpen(t *testing.T) {
	const elder = 1 // no process is older
	leftover := []process.ID{process.Of(startClient(t, "agent"))}
	open := func(role clients.Role, guests ...int) nodeapi.Disk {
		return nodeapi.Disk{Processes: []clients.Client{{PID: elder, Role: role}}, Guests: guests}
	}
	inherited := nodeapi.Disk{Processes: []clients.Client{{PID: 1 << 30, Role: clients.Open, Connections: 1}}}
	for name, c := range map[string]struct {
		observation
		reason string // "" if it passes
	}{
		"nothing at all":            {observation{}, ""},
		"an old writer":             {observation{disk: open(clients.Writer, elder), used: true}, "in use by process 1"},
		"a writer that is exiting":  {observation{disk: open(clients.Writer), used: true, descendants: leftover}, ""},
		"an onlooker":               {observation{disk: open(clients.Reader), used: true}, ""},
		"a reader that may be ours": {observation{disk: open(clients.Barred), used: true, descendants: leftover}, "still being used"},
		// N2822: a node of 0.6.0 takes no connection for a guest's once the process that made it has ended.
		"a connection that a child has inherited": {observation{disk: inherited, used: true, descendants: leftover}, "still being used"},
		"a loop of clients":                       {observation{used: true, active: time.Now().Add(time.Hour), descendants: leftover}, "still being used"},
		"a watchdog":                              {observation{used: true, descendants: leftover}, ""},
		"a leftover before any use":               {observation{descendants: leftover}, "nothing has used the disk"},
	} {
		verdict := c.verdict()
		if (verdict.Overruled == nil) != (c.reason == "") || !strings.Contains(fmt.Sprint(verdict.Overruled), c.reason) {
			t.Errorf("%s: %v", name, verdict.Overruled)
		}
	}
}
