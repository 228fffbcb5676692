package prefetch

import (
	"sync/atomic"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/test/must"
)

type sparedWatch struct {
	fakeWatch
	sparers int
}

func (w *sparedWatch) Spare(on bool) { w.sparers += map[bool]int{true: 1, false: -1}[on] }

func TestAShareStaysSparedWhileAnotherOrderPlacesItAgain(t *testing.T) {
	scenario(t, func(f *fixture) {
		var latest atomic.Pointer[sparedWatch]
		p, rc := f.placer(third, func(c *PlacerConfig) {
			c.WatchCache = func(refs []piece.Ref) Watch {
				latest.Store(&sparedWatch{fakeWatch: f.watch(refs).(fakeWatch)})
				return latest.Load()
			}
		})
		order := func() (release func()) {
			must.Pass(f, p.Await(f.Context(), rc))
			return p.Spare(rc.Digest)
		}
		first, second := order(), order()
		second()
		if latest.Load().sparers == 0 {
			f.Error("the second order has released the first one's share")
		}
		first()
		if latest.Load().sparers != 0 {
			f.Error("the share is spared after both orders")
		}
	})
}
