package catalog

import (
	"errors"
	"testing"
	"time"
)

const day = 24 * time.Hour

func TestNoStretchOfTimeCountsTwice(t *testing.T) {
	f := newFarm(t)
	f.now = f.now.Add(time.Hour)
	entry := Command{Tick: f.Tick()}.Encode()
	f.Apply(0, entry)
	f.Apply(0, entry) // as from a second member
	if f.state.Clock != time.Hour {
		t.Errorf("the clock shows %v", f.state.Clock)
	}
}

func TestASweepNeedsEveryOriginsPresentRunAndLeavesLaterRemovals(t *testing.T) {
	f := newFarm(t)
	f.do(binding("rc"))
	sweep := Command{Sweep: &Sweep{Removals: f.Summary().Removals, Runs: []string{f.run}}}
	f.do(removal("rc"))
	if outcome := f.log(sweep); outcome.Err() != nil || len(outcome.Swept.Freed) > 0 {
		t.Errorf("a sweep from before the removal gave %+v", outcome)
	}
	sweep.Sweep.Removals++
	f.restart()
	if err := f.log(sweep).Err(); !errors.Is(err, ErrLate) {
		t.Errorf("a sweep from before the restart gave %v", err)
	}
}

// The tests from here on give no grace, so they show what holds for good.
