package history

import (
	"context"
	"fmt"
	"strings"
	"time"

	"swarmboot/internal/lab/synth"
	"swarmboot/internal/platform/retry"
	"swarmboot/test/history/check"
	"swarmboot/test/must"
)

// denseBytes is the part of the large image that has no holes. No cache holds it, and no host's memory.
const denseBytes = 320 << 20

// runGreedyGuests copies each new image with far more reads in flight than the deadline is promised for.
// In a harsh run it copies the large image instead, again and again.
func (m *machine) runGreedyGuests(ctx context.Context) {
	const vm, depth, sectorsAtOnce = "greedy", 32, 1024
	f := m.farm
	var last *image
	for n := 0; retry.Sleep(ctx, 50*time.Millisecond); n++ {
		image := f.large
		if image == nil {
			if image = f.newest(); image == last {
				continue
			}
		}
		if g := m.newGuest(image, vm, fmt.Sprint(m.Name, "-greedy-", n), 0); g != nil {
			g.disk.Greedy, g.connections, last = true, 4, image
			g.scan(ctx, min(g.disk.Sectors, denseBytes/sectorSize), depth, sectorsAtOnce)
			g.leave()
		}
		if m.detach(vm); f.large != nil { // so that the journals of its neighbours stay small
			retry.Sleep(ctx, 10*time.Second)
		}
	}
}

// scan reads a disk's first sectors in order, until its connections break.
func (g *guest) scan(ctx context.Context, sectors, depth, sectorsAtOnce int) {
	client := g.connect(g.uri)
	defer client.close()
	for first, alive := 0, client != nil; alive && first < sectors; alive = alive && ctx.Err() == nil {
		var ops []check.Op
		for ; len(ops) < depth && first < sectors; first += sectorsAtOnce {
			ops = append(ops, check.Op{Kind: check.Read, First: first, Count: min(sectorsAtOnce, sectors-first)})
		}
		alive = g.round(client, ops)
	}
}

// publishLarge publishes an image with so many pieces that its index has three levels of full-size pages.
// After its dense part, each piece is one block out of a few thousand, so that it takes little room.
func (f *farm) publishLarge() {
	const pieces, distinct, name = 1_100_000, 4096, "large"
	var layout strings.Builder
	fmt.Fprintf(&layout, "blocks,first_content\n%d,%d\n", denseBytes/synth.BlockSize, distinct+1)
	random := f.random(name)
	for range pieces {
		fmt.Fprintf(&layout, "4,0\n1,%d\n", 1+random.IntN(distinct))
	}
	source, err := synth.FromLayout(strings.NewReader(layout.String()))
	must.Pass(f.t, err)
	f.large = &image{name: name, content: name, source: source}
	out, exit := f.publishAs(check.Command{Name: name, Tag: "spared-by-gc"}, f.large)
	if exit != 0 || f.learnPieces(out.Digest, out.Size) < 3 {
		f.t.Fatalf("the large image was not published, or its index is shallow: %+v", f.record.Commands)
	}
}
