package catalog

import (
	"testing"
	"time"
)

func TestAReceiptIsCheckedLongAfterItsDecisionIsForgotten(t *testing.T) {
	f := newFarm(t)
	f.do(binding("rc"))
	backup, kept := f.Snapshot(), f.Receipt()
	f.do(tagging("rc", "stable"))
	lost := f.Receipt()
	f.restartOn(backup)
	for range keptDecisions + 1 {
		f.do(tagging("rc", "nightly"))
	}
	if f.Lacks(kept) || !f.Lacks(lost) {
		t.Errorf("it lacks the kept change: %v, and the lost one: %v", f.Lacks(kept), f.Lacks(lost))
	}
}

func TestAPardonOutranksOneThatTheLogHasLost(t *testing.T) {
	f := newFarm(t)
	f.do(binding("rc"))
	backup, at := f.Snapshot(), time.Now()
	f.do(Command{Pardon: true, At: at})
	lost := f.Receipt()
	f.restartOn(backup)
	f.do(Command{Pardon: true, At: at.Add(time.Second)})
	if f.Lacks(lost) {
		t.Error("the loss must be accepted again")
	}
}

func TestAPardonCoversOnlyChangesFromBeforeIt(t *testing.T) {
	f, drill, at := newFarm(t), newFarm(t), time.Now()
	f.do(binding("rc"))
	drill.restartOn(f.Snapshot())
	drill.do(Command{Pardon: true, At: at})
	for _, later := range []time.Duration{-time.Minute, time.Minute} {
		f.do(Command{Tag: tagging("rc", "latest").Tag, At: at.Add(later)})
		if drill.LacksChange(f.Mark()) != (later > 0) {
			t.Errorf("a change %v after the pardon is misjudged", later)
		}
	}
}

func TestACopyFromBeforeAFarmHadItsIDShowsWhatItLacks(t *testing.T) {
	f := newFarm(t)
	f.do(Command{Bind: &Binding{Record: recordOf("rc1"), Proposal: true}})
	older := f.Snapshot()
	f.do(Command{Bind: &Binding{Record: recordOf("rc2"), Proposal: true}})
	whole := f.Snapshot()
	f.log(Command{Begin: true})
	receipt := f.Receipt()
	for lacks, backup := range map[bool][]byte{true: older, false: whole} {
		f.restartOn(backup)
		f.log(Command{Begin: true})
		if f.Lacks(receipt) != lacks {
			t.Errorf("want it to lack a change: %v", lacks)
		}
	}
}
