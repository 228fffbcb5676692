package dashboard

import (
	"encoding/json"
	"testing"
	"time"

	"swarmboot/internal/origin/originapi"
	"swarmboot/test/must"
)

// restartWith replaces the watcher with one that has its memos and an earlier save of its past, as they come back from files.
func (f *fixture) restartWith(saved Past) {
	var memos []Memo
	var past Past
	must.Pass(f.t, json.Unmarshal(must.Get(json.Marshal(f.watcher.Memos())), &memos))
	must.Pass(f.t, json.Unmarshal(must.Get(json.Marshal(saved)), &past))
	f.watcher = New(f)
	f.watcher.BeginRecall()(memos, past)
}

func endedNow(name string) originapi.VM {
	return originapi.VM{Name: name, Image: "rc", Attached: time.Now(), Boot: time.Millisecond, Reads: 5, Withdrawn: time.Now()}
}

func toldOf(vm originapi.VM) originapi.Report {
	return originapi.Report{ToldDetached: vm.Withdrawn.Add(time.Nanosecond)}
}

func (f *fixture) expectGuests(what, want string) {
	f.t.Helper()
	image := f.view().Images[0]
	f.expect(what, []any{image.Guests, image.Reads, image.Partial}, want)
}

func TestEndedVMsOutlastTheOriginAndCountOnce(t *testing.T) {
	watching(t, 1, func(f *fixture) {
		f.publish("rc")
		time.Sleep(Period)
		first := endedNow("first")
		f.report(0, originapi.Report{Detached: []originapi.VM{first}})
		failed := endedNow("failed")
		failed.FailedWrites = 1
		again := toldOf(first)
		again.Detached = []originapi.VM{failed}
		f.report(0, again)
		for _, report := range []originapi.Report{again, toldOf(failed)} {
			f.restartWith(f.watcher.Past())
			f.report(0, report)
			f.expectGuests("after a restart", "[2 10 false]")
			f.expect("in trouble", names(f.view().Failing), "[failed]")
		}
	})
}

func TestVMsThatAKilledOriginHadNotSavedLeaveFiguresPartial(t *testing.T) {
	watching(t, 1, func(f *fixture) {
		f.publish("rc")
		f.report(0, originapi.Report{Detached: []originapi.VM{endedNow("saved")}})
		past, lost := f.watcher.Past(), endedNow("lost")
		f.report(0, originapi.Report{Detached: []originapi.VM{lost}})
		f.report(0, toldOf(lost))
		f.restartWith(past)
		f.expectGuests("after the kill", "[1 5 true]")
		later := endedNow("later")
		f.report(0, originapi.Report{Detached: []originapi.VM{later}})
		f.expectGuests("with one more", "[2 10 true]")
		f.report(0, toldOf(later))
		f.restartWith(f.watcher.Past())
		f.expectGuests("after another restart", "[2 10 true]")
	})
}

func TestTroubleThatIsHeardOfLateKeepsItsAge(t *testing.T) {
	watching(t, 1, func(f *fixture) {
		f.report(0, originapi.Report{})
		failed := time.Now()
		time.Sleep(10 * time.Minute)
		f.report(0, originapi.Report{Dated: time.Now(), FailedWrites: 1, Failed: failed})
		f.expect("the last failure", f.view().LastFailure.Sub(failed), "0s")
		f.Leave(addr(0), time.Now())
		f.Forget(addr(0))
		f.watcher.Forget(addr(0))
		f.expect("once its host is forgotten", f.view().LastFailure.Sub(failed), "0s")
	})
}
