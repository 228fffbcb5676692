package precedence

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// loadedLink has pieces waiting at its card until clearAt.
type loadedLink struct{ guestAsked, clearAt time.Time }

func (l loadedLink) SinceGuestAsked() time.Duration { return time.Since(l.guestAsked) }
func (l loadedLink) Backlogged() bool               { return time.Now().Before(l.clearAt) }

func TestACopyYieldsTheLinkToGuestsAloneAndNeverStalls(t *testing.T) {
	for name, c := range map[string]struct{ askedAgo, backlog, want time.Duration }{
		"guests leave room":    {0, 0, 0},
		"guests need a moment": {0, 5 * linkYieldStep, 5 * linkYieldStep},
		"guests fill the link": {0, time.Hour, longestLinkYield},
		"placement fills it":   {time.Minute, time.Hour, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			New(loadedLink{began.Add(-c.askedAgo), began.Add(c.backlog)}).YieldLink(t.Context())
			if waited := time.Since(began); waited != c.want {
				t.Errorf("while %s, the copy waited %v, want %v", name, waited, c.want)
			}
		})
	}
}

func TestRereadingWaitsOnlyForGuestsAndNotForEver(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for sinceGuestAsked, want := range map[time.Duration]time.Duration{0: longestYield, servingTime: 0} {
			began := time.Now()
			g := New(steadyLoad(sinceGuestAsked))
			g.diskReads.Add(1)
			g.Yield(t.Context())
			if waited := time.Since(began); waited != want {
				t.Errorf("%v after a guest's request, it waited for %v", sinceGuestAsked, waited)
			}
		}
	})
}

// Otherwise many rereadings together would take from guests what one leaves them.
func TestRereadingsTakeTurnsToWait(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const count = 3
		began, g := time.Now(), New(steadyLoad(0))
		g.diskReads.Add(1)
		var readers sync.WaitGroup
		for range count {
			readers.Go(func() { g.Yield(t.Context()) })
		}
		readers.Wait()
		if waited := time.Since(began); waited != count*longestYield {
			t.Errorf("%d readers waited for %v in all", count, waited)
		}
	})
}

// steadyLoad is always as long after a guest's request.
type steadyLoad time.Duration

func (s steadyLoad) SinceGuestAsked() time.Duration { return time.Duration(s) }
func (steadyLoad) Backlogged() bool                 { return false }
