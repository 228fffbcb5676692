package nodeapi

import (
	"context"
	"log/slog"
	"os"
	"sync/atomic"
	"testing"

	"swarmboot/test/must"
)

type changingNode struct {
	Node
	disk atomic.Pointer[Disk]
}

func (n *changingNode) Disk(context.Context, string) (*Disk, error) { return n.disk.Load(), nil }

func TestAFollowerHearsOfEachChangeAndOfTheNodesEnd(t *testing.T) {
	t.Parallel()
	data, node := must.Get(os.MkdirTemp("", "node")), new(changingNode) // TempDir's paths can be too long for a socket
	defer os.RemoveAll(data)
	node.disk.Store(&Disk{ID: "first"})
	server := NewServer(node, slog.New(slog.DiscardHandler))
	go server.Serve(must.Get(Listen(Socket(data), nil))) //nolint:errcheck // it is closed

	news := Client{Data: data}.Follow(t.Context(), "vm")
	first := <-news
	if again := <-news; first.ID != "first" || again != first {
		t.Fatalf("an unchanged disk came as %p and %p", first, again)
	}
	for _, next := range []*Disk{{ID: "second"}, nil} {
		node.disk.Store(next)
		for got := first; (got == nil) != (next == nil) || got != nil && got.ID != next.ID; {
			var open bool
			got, open = <-news
			if !open {
				t.Fatalf("the news ended before %+v", next)
			}
		}
	}
	must.Pass(t, server.Close())
	for range news { // it must end
	}
	if first.ID != "first" {
		t.Error("later news has changed the first")
	}
}
