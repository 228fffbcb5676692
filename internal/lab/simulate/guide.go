package simulate

import (
	"context"
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/lab/sim"
	"swarmboot/internal/lab/trace"
	"swarmboot/internal/node/prefetch"
)

const cacheLimit = 20 << 30

// guide runs the real prefetch policy for every host at once. It is the policy's swarm, and only
// notes what is asked of it.
type guide struct {
	*image
	policy  *prefetch.Image
	opening sim.Boot // what a host asks for when its first guest attaches

	soon, bulk, idle []piece.Ref
	opened           chan struct{} // gets a token with the last of the opening requests
}

// newGuide lets the policy make its opening requests, and then stops its goroutines.
// What is left, steering and read-ahead, runs in the caller's.
func newGuide(ctx context.Context, m *image, plan piece.Ref) (*guide, error) {
	g := &guide{image: m, opened: make(chan struct{}, 1)}
	g.policy = prefetch.New(prefetch.Config{Swarm: g, Index: m.index, Plan: plan, CacheLimit: cacheLimit})
	g.policy.Guest()
	select {
	case <-g.opened:
	case <-ctx.Done():
	}
	g.policy.Close()
	g.opening = sim.Boot{Plan: append(g.soon, g.bulk...), Idle: g.idle}
	g.soon, g.bulk = nil, nil
	return g, ctx.Err()
}

func (g *guide) Prefetch(_ uint64, refs []piece.Ref, urgency piece.Urgency) {
	refs = slices.Clone(refs)
	for i := range refs {
		refs[i].Stripe = 0 // simulated guests read by names
	}
	switch urgency {
	case piece.Idle:
		g.idle = g.renamed(g.idle, refs)
		select {
		case g.opened <- struct{}{}:
		default:
		}
	case piece.Bulk:
		g.bulk = g.renamed(g.bulk, refs)
	default:
		g.soon = g.renamed(g.soon, refs)
	}
}

func (*guide) Distance() time.Duration { return 0 }
func (*guide) Forget(uint64)           {}
func (*guide) Has(piece.Name) bool     { return false }

func (g *guide) renamed(list, refs []piece.Ref) []piece.Ref {
	for _, ref := range refs {
		if standIn, isPage := g.standIns[ref.Name]; isPage {
			ref = standIn
		}
		list = append(list, ref)
	}
	return list
}

// follow returns a guest's sim.Boot.Next. A write costs what a cached read does.
func (g *guide) follow(ctx context.Context, t trace.Trace, flush time.Duration) func() (sim.Read, bool) {
	watcher := g.policy.Guest()
	var read sim.Read
	return func() (sim.Read, bool) {
		if len(t) == 0 || ctx.Err() != nil {
			return sim.Read{}, false
		}
		op := t[0]
		t, read = t[1:], sim.Read{Think: op.Think, Bytes: int(op.Length), Pieces: read.Pieces[:0], Ahead: read.Ahead[:0], Later: read.Later[:0]}
		switch op.Kind {
		case trace.Flush:
			read.Think += flush
		case trace.Read:
			from, to := g.overlap(op.Offset, op.End())
			// Read-ahead sees only the leaves of the index that reads have brought into memory.
			// The pages are all at hand, so this fails only if the simulation is cancelled.
			_, _ = g.index.Lookup(ctx, piece.Need{Urgency: piece.Demand}, nil, op.Offset, int64(op.Length))
			g.soon, g.bulk = read.Ahead, read.Later
			for _, e := range g.entries[from:to] {
				read.Pieces = append(read.Pieces, e.Ref)
				watcher.Touched(e)
			}
			read.Pages, read.Ahead, read.Later = g.pages[from], g.soon, g.bulk
		}
		return read, true
	}
}
