package history

import (
	"context"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/lab/rig"
	"swarmboot/test/history/check"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

// TestALiarIsBlamedOnlyForLeaks has a lying host serve every piece of a committed disk, while a guest writes.
func TestALiarIsBlamedOnlyForLeaks(t *testing.T) {
	skipInSoak(t)
	t.Parallel()
	s := newSetup(t)
	s.hosts = 2
	for name, leak := range map[string][]patch{
		"no leak": nil,
		"a write under another's name": {{"internal/swarm/link/server.go", "s.sent.Add(1)",
			`s.sent.Add(1); if piece.Plant == "lie" { data = piece.Raw.Encode(nil, []byte("` + writeMark + `, in private")) }`}},
		"a write under its own name": {{"internal/disk/overlay/planted.go", `"serve-overlay"`, `"lie"`}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := s
			if leak != nil {
				s.planted = build(t, plantFiles, slices.Concat(plantPatches, leak))
			}
			f := newFarm(t, s)
			m := f.hosts[0]
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			must.Pass(t, f.publish(ctx, f.newImage(0)))
			g := m.newGuest(f.newest(), "committer", "committer", 0)
			write := func(first, count int) {
				g.visit(ctx, g.uri, func(client lines) {
					for i := range 16 {
						op := check.Op{Kind: check.Write, First: first + i*hotSectors, Count: count}
						g.round(client, []check.Op{op})
						g.written = append(g.written, check.Op{First: op.First, Count: count})
					}
				})
			}
			g.readers = 4
			write(0, hotSectors)
			g.settle("detach", g.vm, "--keep")
			g.kept = true
			g.commitAndCompare()
			f.removals.Wait()
			time.Sleep(2 * time.Second) // for the cache's sync
			must.Pass(t, m.end(rig.Group.Stop, false))
			must.Pass(t, m.start(check.Life{Lying: true, Tainted: true})) // so that the observer asks for everything
			g = m.newGuest(f.newest(), "writer", "writer", 0)
			write(0, 8)
			time.Sleep(2 * time.Second)
			var observer errgroup.Group
			observer.Go(func() error { return m.observe(ctx, "") })
			swept := poll.Wait{Limit: timeout(), Every: 100 * time.Millisecond}.Holds(func() (done bool) {
				f.locked(func() { done = len(m.life.Adverts) > 0 && len(m.life.Answers) > len(m.life.Adverts) })
				return done
			})
			stop()
			must.Pass(t, observer.Wait())
			verdict := check.Check(&f.record)
			if !swept || leak == nil && verdict.Judged["lies heard"] == 0 {
				t.Errorf("the host told too little: %v", verdict.Judged)
			}
			expectBroken(t, verdict, check.PrivateWrites, leak != nil)
		})
	}
}
