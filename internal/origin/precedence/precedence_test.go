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

func TestRereadingWaitsOnlyForDelayedGuestsAndNotForEver(t *testing.T) {
	for name, c := range map[string]struct {
		askedAgo, readsTake time.Duration
		urgent              bool
		want                time.Duration
	}{
		"guests' reads are quick":            {0, time.Millisecond, false, 0},
		"they are slow":                      {0, 2 * toleratedDelay, false, longestYield},
		"they are slow, beside a release":    {0, 2 * toleratedDelay, true, 0},
		"they are slower, beside a release":  {0, 2 * toleratedUrgently, true, longestYield},
		"only placement's reads are so slow": {servingTime, 2 * toleratedUrgently, false, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			g := delayed(c.askedAgo, c.readsTake)
			began := time.Now()
			g.Yield(t.Context(), c.urgent)
			if waited := time.Since(began); waited != c.want {
				t.Errorf("while %s, it waited for %v", name, waited)
			}
		})
	}
}

// delayed has served many reads, and has one under way. No lack of processors in the test's own process counts.
func delayed(askedAgo, readsTake time.Duration) *Guests {
	g := New(steadyLoad(askedAgo))
	g.shortOfProcessors = func(bool) bool { return false }
	for range 4 * latencyWeight {
		done := g.TimeRead()
		time.Sleep(readsTake)
		done()
	}
	g.TimeRead()
	return g
}

func TestRereadingWaitsForAReadThatDoesNotEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := delayed(0, time.Millisecond)
		time.Sleep(2 * toleratedUrgently)
		began := time.Now()
		g.Yield(t.Context(), true)
		if waited := time.Since(began); waited != longestYield {
			t.Errorf("it waited for %v", waited)
		}
	})
}

func TestALullEndsTheMemoryOfSlowReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l latency
		began := l.begin()
		time.Sleep(time.Second)
		l.end(began)
		time.Sleep(2 * servingTime)
		if l.begin(); l.delay() != 0 {
			t.Errorf("the delay is %v", l.delay())
		}
	})
}

// Otherwise many rereadings together would take from guests what one leaves them.
func TestRereadingsTakeTurnsToWait(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const count = 3
		g := delayed(0, 2*toleratedUrgently)
		began := time.Now()
		var readers sync.WaitGroup
		for range count {
			readers.Go(func() { g.Yield(t.Context(), false) })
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
