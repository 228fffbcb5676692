package history

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/platform/retry"
	"swarmboot/test/history/check"
	"swarmboot/test/must"
)

// TestSafeImagesKeepTheDeadlineBesideAnEarlyPublisher has a guest read a safe image from the origins, while its neighbours wait for an
// early one. Its publisher has a link of 10 Mb/s, or has died. A repeat on a sound link must then give the neighbours their bytes.
func TestSafeImagesKeepTheDeadlineBesideAnEarlyPublisher(t *testing.T) {
	skipInSoak(t)
	s := newSetup(t)
	rigtest.NeedRoot(t)
	s.hosts, s.network, s.steady = 1, true, true
	for _, c := range []struct {
		name      string
		cut, dead bool
	}{{name: "slow"}, {name: "killed", dead: true}, {name: "dead without a word", cut: true, dead: true}} {
		t.Run(c.name, func(t *testing.T) {
			f := newFarm(t, s)
			f.releaseUncached()
			i := &interval{farm: f, early: true, next: f.newImageOf(4, 128<<20)}
			must.Pass(t, f.desk.Only().Slow(10))
			i.startPublish()
			neighbours := i.attachEarly(8)
			if c.cut {
				must.Pass(t, f.desk.Only().Cut())
			}
			if c.dead {
				i.kill()
			}
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			for _, g := range neighbours {
				i.reading.Go(func() { g.readInBursts(ctx, 0) })
			}
			g := f.hosts[0].mustAttach("safe")
			g.readInBursts(ctx, 200*time.Millisecond)
			stop()

			if !c.dead {
				i.signal()
				<-i.exit
			}
			must.Pass(t, f.desk.Only().Heal())
			i.startPublish()
			i.resume(0)
			i.reading.Wait()
			for _, g := range append(neighbours, g) {
				g.leave()
			}
			const rule = "reads with a deadline, beside reads that wait for a publisher"
			verdict := check.Check(&f.record)
			t.Logf("%d %s; the slowest read took %v", verdict.Judged[rule], rule, verdict.Slowest)
			expectKept(t, verdict, rule)
		})
	}
}

// releaseUncached publishes an image that the host has none of, and no room for.
func (f *farm) releaseUncached() {
	host := f.hosts[0]
	must.Pass(f.t, f.rig.Hosts.Slow(0), f.rig.Origins.Slow(0), host.end(rig.Group.Stop, false), f.publish(f.t.Context(), f.newImageOf(0, 128<<20)))
	host.cacheSize, host.Flags = smallCache, append(host.Flags, "--cache-size", fmt.Sprint(smallCache), "--memory", "256MiB")
	must.Pass(f.t, host.start(check.Life{}))
}

func (i *interval) attachEarly(count int) (guests []*guest) {
	closely().Until(i.t, "the guests have the early image", func() bool {
		vm := fmt.Sprint("early", len(guests))
		if g := i.hosts[0].newGuest(i.next, vm, vm, 0); g != nil {
			g.disk.Early, guests = true, append(guests, g)
		}
		return len(guests) == count
	})
	return guests
}

// readInBursts reads the disk once in a random order. Each burst is as much as the deadline is promised for.
func (g *guest) readInBursts(ctx context.Context, rest time.Duration) {
	client := g.connect(g.uri)
	defer client.close()
	for burst := range slices.Chunk(g.shuffledReads(), promisedDepth) {
		if client == nil || !g.round(client, burst) || !retry.Sleep(ctx, rest) {
			return
		}
	}
}
