package speed

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/swarm/grid"
)

// row returns the view of h0 among hosts with the given speeds.
func row(speeds ...int) grid.View {
	members := []grid.Member{{Addr: "h0"}}
	for _, mbit := range speeds {
		members = append(members, grid.Member{Addr: fmt.Sprint("h", len(members)), Mbit: mbit})
	}
	return grid.New(members).View("h0")
}

// host is a running gauge whose trials give what link holds.
type host struct {
	*Gauge
	view                  atomic.Value
	busy                  atomic.Bool
	link, trials, changes atomic.Int64
}

func newHost(t *testing.T, known int, link int64, view grid.View) *host {
	h := &host{}
	h.link.Store(link)
	h.view.Store(view)
	h.Gauge = New(Config{
		Known: known, View: func() grid.View { return h.view.Load().(grid.View) }, Busy: h.busy.Load,
		Trial:    func(context.Context, []string) int { h.trials.Add(1); return int(h.link.Load()) },
		OnChange: func(int) { h.changes.Add(1) },
	})
	go h.Run(t.Context())
	synctest.Wait()
	return h
}

// round has storms end until the next trials, which find the given speed.
func (h *host) round(link int64) {
	h.link.Store(link)
	for before := h.trials.Load(); h.trials.Load() == before; synctest.Wait() {
		h.storm()
		time.Sleep(firstPause / 4)
	}
}

// storm has one begin and end.
func (h *host) storm() {
	for _, busy := range []bool{true, false} {
		h.busy.Store(busy)
		h.Notice()
	}
}

func TestTheFirstEstimateComesAsSoonAsThereIsARowEvenInAStorm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHost(t, 0, 1000, row(0))
		if h.trials.Load() != 0 {
			t.Fatal("it made a trial with one receiver")
		}
		h.busy.Store(true)
		h.view.Store(row(0, 0))
		h.Notice()
		synctest.Wait()
		if h.Mbit() != 1000 {
			t.Errorf("the estimate is %d", h.Mbit())
		}
	})
}

func TestTheEstimateIgnoresNoiseButFollowsALastingChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHost(t, 1000, 300, row(1000, 1000, 1000))
		for _, noisy := range []int64{900, 1100, 200, 0, 150, 950, 850} {
			h.round(noisy)
		}
		if h.changes.Load() != 0 {
			t.Fatalf("noise made the estimate %d", h.Mbit())
		}
		for range remembered {
			h.round(100)
		}
		if h.Mbit() != 100 {
			t.Fatalf("a slow link is taken for %d", h.Mbit())
		}
		h.link.Store(1000)
		for range 5 {
			h.storm()
			time.Sleep(time.Second)
		}
		if h.Mbit() != 1000 {
			t.Errorf("a mended link is taken for %d", h.Mbit())
		}
	})
}

func TestASlowHostMakesFewTrialsAndNoneInALaterStorm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHost(t, 0, 100, row(1000, 1000, 1000))
		time.Sleep(time.Hour)
		synctest.Wait()
		h.busy.Store(true)
		before := h.trials.Load()
		time.Sleep(time.Hour)
		if after := h.trials.Load(); before > 50 || after != before {
			t.Errorf("it made %d trials in a calm hour, and %d in a busy one", before, after-before)
		}
	})
}

func TestTrialsRunOnlyJustAfterAJoinOrAStorm(t *testing.T) {
	for _, link := range []int64{0, 100, 1000} {
		synctest.Test(t, func(t *testing.T) {
			h, before := newHost(t, 0, link, row(1000, 1000, 1000)), int64(0)
			check := func(event string, wantTrials bool) {
				time.Sleep(9 * time.Second)
				soon := h.trials.Load()
				time.Sleep(time.Hour)
				if later := h.trials.Load(); (soon > before) != wantTrials || later != soon {
					t.Errorf("at %d Mb/s it made %d trials just after %s, and %d later", link, soon-before, event, later-soon)
				}
				before = h.trials.Load()
			}
			check("its start", true)
			h.storm()
			check("a storm", true)
			h.view.Store(row(1000, 1000, 1000, 0))
			h.Notice()
			check("a join", true)
			h.view.Store(row(9000, 9000, 9000, 9000))
			h.Notice()
			check("others' trials", false)
		})
	}
}

func TestReceiversAreFastHostsInTurn(t *testing.T) {
	view := row(100, 1000, 1000, 0, 1000, 1000)
	for trial, want := range [][]string{{"h2", "h3", "h4"}, {"h4", "h5", "h6"}} {
		if got := chooseReceivers(view, trial); !slices.Equal(got, want) {
			t.Errorf("trial %d sends to %v", trial, got)
		}
	}
}

func TestATrialCountsOnlyIfTheLinkWasTheLimitOrIsVeryFast(t *testing.T) {
	at := func(mbit int64, onNetwork time.Duration) flow {
		return flow{mbit * trialTime.Microseconds() / 8, onNetwork, trialTime}
	}
	for name, c := range map[string]struct {
		flows []flow
		want  int
	}{
		"a full link":             {[]flow{at(400, trialTime), at(600, trialTime)}, 1000},
		"one receiver":            {[]flow{at(100, trialTime)}, 0},
		"a starved receiver":      {[]flow{at(100, trialTime), at(100, trialTime/2)}, 0},
		"faster than a processor": {[]flow{at(9000, 0), at(9000, 0)}, topMbit},
	} {
		if got := judge(c.flows); got != c.want {
			t.Errorf("%s: %d Mb/s, want %d", name, got, c.want)
		}
	}
}
