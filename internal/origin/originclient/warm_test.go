package originclient

import (
	"context"
	"errors"
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
)

func TestWarmingIsDoneWhenNoOriginKnowsOfAHostToWaitFor(t *testing.T) {
	says := func(settled bool, states ...originapi.WarmState) outcome[originapi.WarmProgress] {
		progress := originapi.WarmProgress{Hosts: map[string]originapi.WarmOutcome{}, Settled: settled}
		for i, state := range states {
			progress.Hosts[string(rune('a'+i))] = originapi.WarmOutcome{State: state}
		}
		return outcome[originapi.WarmProgress]{reply: progress}
	}
	silent := outcome[originapi.WarmProgress]{err: errors.New("no answer")}
	for name, c := range map[string]struct {
		outcomes    []outcome[originapi.WarmProgress]
		done, fails bool
	}{
		"one origin has heard":     {outcomes: []outcome[originapi.WarmProgress]{says(true, originapi.WarmDone), says(true, originapi.WarmPending)}, done: true},
		"up at only one origin":    {outcomes: []outcome[originapi.WarmProgress]{says(true, originapi.WarmDone, originapi.WarmPending), says(true, originapi.WarmDone, originapi.WarmAbsent)}},
		"down everywhere":          {outcomes: []outcome[originapi.WarmProgress]{says(true, originapi.WarmDone, originapi.WarmAbsent), silent}, done: true},
		"the origin just started":  {outcomes: []outcome[originapi.WarmProgress]{says(false, originapi.WarmDone), silent}},
		"no origin answers":        {outcomes: []outcome[originapi.WarmProgress]{silent, silent}, fails: true},
		"the image has since gone": {outcomes: []outcome[originapi.WarmProgress]{{err: originapi.ErrRemoved}, says(true, originapi.WarmPending)}, fails: true},
	} {
		if got, err := sumUp(originapi.WarmOrder{}, c.outcomes); got.Done != c.done || (err != nil) != c.fails {
			t.Errorf("%s: got %+v and %v", name, got, err)
		}
	}
}

func TestAWaitForWarmingEndsOnceNoHostGetsFurther(t *testing.T) {
	type hosts = map[string]originapi.WarmOutcome
	pending := func(progress int64) originapi.WarmOutcome {
		return originapi.WarmOutcome{State: originapi.WarmPending, Progress: progress}
	}
	done := originapi.WarmOutcome{State: originapi.WarmDone, Checked: math.MaxInt}
	for name, c := range map[string]struct {
		at      func(second int64) hosts
		minutes int
		done    bool
	}{
		"held up":  {at: func(int64) hosts { return hosts{"a": pending(0)} }, minutes: 10},
		"stalls":   {at: func(s int64) hosts { return hosts{"a": pending(min(s, 300))} }, minutes: 15},
		"restarts": {at: func(s int64) hosts { return hosts{"a": pending(s % 5)} }, minutes: 10},
		"flaps": {at: func(s int64) hosts {
			return hosts{"a": {State: []originapi.WarmState{originapi.WarmPending, originapi.WarmAbsent}[s%2]}}
		}, minutes: 10},
		"newcomers":  {at: func(s int64) hosts { return hosts{fmt.Sprint(s): pending(1)} }, minutes: 20},
		"keeps none": {at: func(int64) hosts { return hosts{"a": {State: originapi.WarmFailed, Error: originapi.WarmLost}} }, done: true},
		"slow after a restart": {minutes: 30, done: true, at: func(s int64) hosts {
			if s < 1800 {
				return hosts{"a": pending(map[bool]int64{true: 1000 + s, false: s/60 - 1}[s < 60])}
			}
			return hosts{"a": done}
		}},
		"slow": {minutes: 60, done: true, at: func(s int64) hosts {
			if s < 3600 {
				return hosts{"a": pending(s / 500)}
			}
			return hosts{"a": done}
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Hour)
			defer cancel()
			began := time.Now()
			got, err := warm(ctx, catalog.Ref{}, func(Warming) bool { return true }, func(order originapi.WarmOrder) (Warming, error) {
				return sumUp(order, []outcome[originapi.WarmProgress]{{reply: originapi.WarmProgress{Hosts: c.at(int64(time.Since(began).Seconds())), Settled: true}}})
			})
			if took := time.Since(began); err != nil || got.Done != c.done || got.GaveUp == c.done || int(took.Minutes()) != c.minutes {
				t.Errorf("%s: after %v, got %+v and %v", name, took, got, err)
			}
		})
	}
}

func TestAWaitForWarmingEndsOnlyOnTheHostsLatestWord(t *testing.T) {
	stale := originapi.WarmOutcome{State: originapi.WarmDone, Checked: 1}
	for name, c := range map[string]struct {
		heard                func(check int, since time.Duration) []originapi.WarmOutcome // by each origin
		warm, failed, absent int
	}{
		"it is cut off from one origin, and has lost the image": {failed: 1, heard: func(check int, _ time.Duration) []originapi.WarmOutcome {
			return []originapi.WarmOutcome{stale, {State: originapi.WarmFailed, Error: originapi.WarmLost, Checked: check}}
		}},
		"it has died without a word": {absent: 1, heard: func(_ int, since time.Duration) []originapi.WarmOutcome {
			if since < 7*time.Second {
				return []originapi.WarmOutcome{stale}
			}
			return []originapi.WarmOutcome{{State: originapi.WarmAbsent}}
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			got, err := warm(t.Context(), catalog.Ref{}, func(Warming) bool { return true }, func(order originapi.WarmOrder) (Warming, error) {
				var outcomes []outcome[originapi.WarmProgress]
				for _, host := range c.heard(order.Check, time.Since(began)) {
					outcomes = append(outcomes, outcome[originapi.WarmProgress]{reply: originapi.WarmProgress{Hosts: map[string]originapi.WarmOutcome{"a": host}, Settled: true}})
				}
				return sumUp(order, outcomes)
			})
			if err != nil || !got.Done || got.Warm != c.warm || len(got.Failed) != c.failed || len(got.Absent) != c.absent {
				t.Errorf("%s: got %+v and %v", name, got, err)
			}
		})
	}
}

func TestADrainHoldsUpAWarmingOnlyUntilAllHostsHaveAllowedForIt(t *testing.T) {
	for name, c := range map[string]struct {
		among []string
		waits bool
	}{
		"it has heard":       {among: []string{"a"}},
		"it has not":         {among: []string{"a", "b"}, waits: true},
		"it cannot say that": {waits: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			got, err := warm(t.Context(), catalog.Ref{}, func(Warming) bool { return true }, func(order originapi.WarmOrder) (Warming, error) {
				hosts := map[string]originapi.WarmOutcome{"a": {State: originapi.WarmDone, Checked: order.Check, Among: originapi.SumHosts(c.among)}, "b": {State: originapi.WarmPending}}
				if time.Since(began) > time.Second {
					hosts["b"] = originapi.WarmOutcome{Drained: true}
				}
				return sumUp(order, []outcome[originapi.WarmProgress]{{reply: originapi.WarmProgress{Hosts: hosts, Settled: true}}})
			})
			if took := time.Since(began); err != nil || !got.Succeeded() || (took > leaverGrace) != c.waits {
				t.Errorf("%s: after %v, got %+v and %v", name, took, got, err)
			}
		})
	}
}

func TestHostsThatHoldSharesOfDifferentDealsAreNotWarm(t *testing.T) {
	for _, upgraded := range []bool{true, false} {
		got, err := warm(t.Context(), catalog.Ref{}, func(Warming) bool { return true }, func(order originapi.WarmOrder) (Warming, error) {
			return sumUp(order, []outcome[originapi.WarmProgress]{{reply: originapi.WarmProgress{Settled: true, Hosts: map[string]originapi.WarmOutcome{
				"a": {State: originapi.WarmDone, Checked: order.Check, Even: true},
				"b": {State: originapi.WarmDone, Checked: order.Check, Even: order.Even && upgraded},
			}}}})
		})
		if err != nil || got.Succeeded() != upgraded {
			t.Errorf("upgraded=%v: got %+v and %v", upgraded, got, err)
		}
	}
}

func TestAWarmingByEqualSharesOutlastsAnyNumberOfOtherWarmings(t *testing.T) {
	undone := map[string]bool{}
	got, err := warm(t.Context(), catalog.Ref{}, func(Warming) bool { return true }, func(order originapi.WarmOrder) (Warming, error) {
		host := originapi.WarmOutcome{State: originapi.WarmDone, Checked: order.Check, Even: true}
		if order.Even && (undone[order.ID] || len(undone) < 2*warmRounds) {
			undone[order.ID], host = true, originapi.WarmOutcome{State: originapi.WarmFailed, Error: originapi.WarmRedealt}
		}
		return sumUp(order, []outcome[originapi.WarmProgress]{{reply: originapi.WarmProgress{Settled: true, Hosts: map[string]originapi.WarmOutcome{"a": host}}}})
	})
	if err != nil || !got.Succeeded() {
		t.Errorf("got %+v and %v", got, err)
	}
}
