package originapi

import (
	"errors"
	"testing"
)

func TestWarmingIsDoneWhenNoOriginKnowsOfAHostToWaitFor(t *testing.T) {
	says := func(settled bool, states ...WarmState) outcome[WarmProgress] {
		progress := WarmProgress{Hosts: map[string]WarmOutcome{}, Settled: settled}
		for i, state := range states {
			progress.Hosts[string(rune('a'+i))] = WarmOutcome{State: state}
		}
		return outcome[WarmProgress]{reply: progress}
	}
	silent := outcome[WarmProgress]{err: errors.New("no answer")}
	for name, c := range map[string]struct {
		outcomes    []outcome[WarmProgress]
		done, fails bool
	}{
		"one origin has heard":     {outcomes: []outcome[WarmProgress]{says(true, WarmDone), says(true, WarmPending)}, done: true},
		"up at only one origin":    {outcomes: []outcome[WarmProgress]{says(true, WarmDone, WarmPending), says(true, WarmDone, WarmAbsent)}},
		"down everywhere":          {outcomes: []outcome[WarmProgress]{says(true, WarmDone, WarmAbsent), silent}, done: true},
		"the origin just started":  {outcomes: []outcome[WarmProgress]{says(false, WarmDone), silent}},
		"no origin answers":        {outcomes: []outcome[WarmProgress]{silent, silent}, fails: true},
		"the image has since gone": {outcomes: []outcome[WarmProgress]{{err: ErrRemoved}, says(true, WarmPending)}, fails: true},
	} {
		if got, err := sumUp(WarmOrder{}, c.outcomes); got.Done != c.done || (err != nil) != c.fails {
			t.Errorf("%s: got %+v and %v", name, got, err)
		}
	}
}
