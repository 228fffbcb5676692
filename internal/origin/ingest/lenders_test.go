package ingest

import (
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/image/piece"
)

func TestAPromotedPullPassesPrefetch(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		u, held, l := new(Uploads), new(publish), &lender{demand: make(chan pull), prefetch: make(chan pull)}
		held.lender.Store(l)
		u.leases.open.Store("early", held)
		for number := range byte(3) {
			go u.Pull(t.Context(), piece.Name{1 + number}, piece.Soon)
			synctest.Wait()
		}
		u.PromotePulls(piece.Name{3})
		u.PromotePulls(piece.Name{3})
		synctest.Wait()
		for _, want := range []piece.Name{{3}, {1}, {2}, {}} {
			if p, _ := l.next(false); p.name != want {
				t.Errorf("the publisher is asked for %s, and not for %s", p.name, want)
			}
		}
	})
}

func TestDemandCannotStarveAPull(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := &lender{demand: make(chan pull), prefetch: make(chan pull)}
		go l.pull(t.Context(), piece.Name{1}, piece.Soon)
		select {
		case <-l.demand:
		case <-time.After(2 * promoteAfter):
			t.Error("the pull still waits behind all demand")
		}
	})
}
