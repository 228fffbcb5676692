package prefetch

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
)

func TestTheHotSetIsQueuedAtOnce(t *testing.T) {
	scenario(t, func(f *fixture) {
		hot := slices.Concat(count(500, 700), count(0, 100))
		f.plan(count(0, 1000), hot)
		f.start()
		f.want(piece.Bulk, hot)
	})
}

func TestPrefetchLeadsByAtMostAQuarterOfTheCache(t *testing.T) {
	scenario(t, func(f *fixture) {
		f.config.CacheLimit = 4 * 80 * storedEach
		f.plan(count(0, 1000), count(0, 240))
		g := f.start().Guest()
		f.want(piece.Bulk, count(0, 80))
		f.read(g, count(0, 100)...)
		f.want(piece.Bulk, count(80, 180))
	})
}

// N3104: most of what was fetched ahead was evicted unread.
func TestACacheThatCannotHoldTheHotSetFetchesOnlyJustAhead(t *testing.T) {
	scenario(t, func(f *fixture) {
		f.config.CacheLimit = 4 * 80 * storedEach
		f.plan(count(0, 1000), count(0, 1000))
		g := f.start().Guest()
		f.take(piece.Bulk) // the plan's head names a few, before the set's size is known
		for n := range 500 {
			f.read(g, n)
			if soon := f.take(piece.Soon); len(soon) > 10 || n == 0 && len(soon) == 0 {
				f.Fatalf("piece %d led to %v", n, soon)
			}
		}
		f.want(piece.Bulk)
	})
}

func TestWarmHoldsTheHotSetOrHalfACache(t *testing.T) {
	for limit, want := range map[int64]int{1 << 30: 300, 200 * storedEach: 100} {
		scenario(t, func(f *fixture) {
			f.config.CacheLimit = limit
			f.plan(count(0, 1000), count(0, 300))
			m := f.start()
			f.setDown(true)
			if _, err := m.Warm(f.Context()); err == nil {
				f.Error("warm, though nothing arrived")
			}
			f.setDown(false)
			if _, err := m.Warm(f.Context()); err != nil {
				f.Fatal(err)
			}
			for n, e := range f.entries {
				if f.Has(e.Ref.Name) != (n < want) {
					f.Fatalf("piece %d is held: %v", n, n >= want)
				}
			}
		})
	}
}

func TestIdleWarmingIsAllIdleWork(t *testing.T) {
	scenario(t, func(f *fixture) {
		f.plan(count(0, 1000), count(0, 300))
		f.config.Idle = true
		if _, err := f.start().Warm(f.Context()); err != nil {
			f.Fatal(err)
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		if idle, eager := len(f.got[piece.Idle]), len(f.queued[piece.Bulk])+len(f.got[piece.Bulk]); idle != 300 || eager > 0 {
			f.Errorf("%d pieces were asked for as idle work, and %d sooner", idle, eager)
		}
	})
}

func TestALatePlanIsTakenUp(t *testing.T) {
	scenario(t, func(f *fixture) {
		f.plan(count(0, 100), count(0, 100))
		f.down = true
		g := f.start().Guest()
		f.read(g, 0)
		f.want(piece.Bulk)
		f.setDown(false)
		time.Sleep(retryPlanAfter)
		f.want(piece.Bulk, count(0, 100))
		f.read(g, 50)
		f.want(piece.Soon, count(51, 51+firstWindow))
	})
}

func TestABadPlanLeavesReadAhead(t *testing.T) {
	scenario(t, func(f *fixture) {
		f.config.Plan = f.entries[0].Ref
		m := f.start()
		if _, err := m.Warm(f.Context()); !errors.Is(err, profile.ErrBadPlan) {
			f.Errorf("Warm: %v", err)
		}
		if f.read(m.Guest(), count(0, 20)...); !slices.Contains(f.take(piece.Soon), 21) {
			f.Error("no read-ahead")
		}
	})
}

func TestTheIndexWaitsForAGuest(t *testing.T) {
	scenario(t, func(f *fixture) {
		m := f.start()
		time.Sleep(time.Hour)
		if synctest.Wait(); f.calls > 0 {
			f.Error("an unused image was prefetched")
		}
		m.Guest()
		if synctest.Wait(); len(f.queued[piece.Bulk]) != f.pages {
			f.Errorf("%d of %d pages were queued", len(f.queued[piece.Bulk]), f.pages)
		}
	})
}
