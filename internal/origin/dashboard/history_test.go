package dashboard

import (
	"encoding/json"
	"fmt"
	"reflect"
	"testing"
	"time"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/roster"
	"swarmboot/internal/swarm/grid"
	"swarmboot/test/must"
)

func names(vms []VM) (names []string) {
	for _, vm := range vms {
		names = append(names, vm.Name)
	}
	return names
}

func TestStormsAreToldApartWhateverTheHostsClocks(t *testing.T) {
	watching(t, 3, func(f *fixture) {
		f.publish("rc")
		for host := range 3 {
			f.report(host, originapi.Report{})
		}
		for _, storm := range []string{"first", "second"} {
			for host, skew := range []time.Duration{0, time.Hour, -time.Hour} {
				vm := originapi.VM{Name: fmt.Sprint(storm, host), Image: "rc", Attached: time.Now().Add(skew), Boot: time.Duration(1+host) * time.Second}
				f.report(host, originapi.Report{Dated: vm.Attached, VMs: []originapi.VM{vm}})
			}
			time.Sleep(time.Minute)
		}
		f.report(0, originapi.Report{VMs: []originapi.VM{{Name: "idle", Image: "rc", Attached: time.Now()}}})
		var got [][]string
		for _, storm := range f.view().Images[0].Storms {
			got = append(got, names(storm.Slowest))
		}
		f.expect("storms", got, "[[second2 second1 second0] [first2 first1 first0]]")
	})
}

func TestADetachEndsABootUnlessItCutsItShort(t *testing.T) {
	for _, c := range []struct {
		last originapi.VM
		want string
	}{
		{originapi.VM{}, "[ended 1.0 s 1 0 0]"}, // also all that 0.1.0 says
		{originapi.VM{Outcome: originapi.JobPassed}, "[ended 1.0 s 1 0 0]"},
		{originapi.VM{Outcome: originapi.JobFailed}, "[cut short ≥ 1.0 s 0 1 0]"},
		{originapi.VM{Outcome: originapi.Forced}, "[cut short ≥ 1.0 s 0 1 0]"},
		{originapi.VM{WaitingFor: time.Minute}, "[cut short ≥ 1.0 s 0 1 1]"},
		{originapi.VM{Outcome: originapi.JobFailed, FailedWrites: 1}, "[I/O errors ≥ 1.0 s 0 1 1]"},
	} {
		watching(t, 1, func(f *fixture) {
			f.publish("rc")
			c.last.Name, c.last.Image, c.last.Booting, c.last.Boot = "vm", "rc", true, time.Second
			f.report(0, originapi.Report{Detached: []originapi.VM{c.last}})
			v, vm := f.view(), f.named("vm")
			f.expect(fmt.Sprint(c.last), []any{vm.State(), vm.BootTime(), v.Images[0].Booted, v.Images[0].CutShort, len(v.Failing)}, c.want)
			time.Sleep(troubleLife)
			f.expect("in trouble, an hour later", len(f.view().Failing), 0)
		})
	}
}

func TestTheSearchKeepsTheBestFit(t *testing.T) {
	vms := []*VM{
		{VM: originapi.VM{Name: "a", Image: "rc1"}, Host: "10.0.0.1:7401", Hostname: "h1.lab"},
		{VM: originapi.VM{Name: "b", Image: "rc1.1"}, Host: "10.0.0.10:7401", Hostname: "h10.lab"},
		{VM: originapi.VM{Name: "c", Image: "RC1", Booting: true}},
	}
	for text, want := range map[string]string{"rc1": "[a]", "RC1": "[c]", "rc": "[a b c]", "10.0.0.1": "[a]", "H1": "[a]", "lab": "[a b]", "Booting": "[c]", "z": "[]"} {
		var v View
		if v.find(text, vms); fmt.Sprint(names(v.Found)) != want {
			t.Errorf("%q finds %v, not %s", text, names(v.Found), want)
		}
	}
}

// restartOrigin replaces the watcher with one that has only its memos.
func (f *fixture) restartOrigin() { f.restartWith(Past{}) }

func TestTroubleOutlastsTheOrigin(t *testing.T) {
	watching(t, 1, func(f *fixture) {
		vm := originapi.VM{Name: "vm", Attached: f.started, Booting: true, Boot: time.Second, Reads: 5}
		failed := originapi.VM{Name: "failed", Attached: f.started, FailedWrites: 1, Failure: "no space"}
		f.report(0, originapi.Report{VMs: []originapi.VM{vm}})
		time.Sleep(9 * time.Second)
		report := originapi.Report{Started: time.Now(), FailedWrites: 1, VMs: []originapi.VM{{Name: "vm", Attached: f.started, WaitNode: 10 * time.Second}},
			Detached: []originapi.VM{failed}}
		f.report(0, report)
		for range 2 {
			f.restartOrigin()
			v := f.view()
			f.expect("in trouble", names(v.Failing), "[vm failed]")
			f.expect("the host", v.Hosts[0].Why, "VM failed had an I/O error (no space), 1s ago")
		}
		report.VMs[0].Boot, report.VMs[0].Reads = 12*time.Second, 1
		f.report(0, report)
		back := f.named("vm")
		f.expect("the ended VM", f.named("failed").Trouble(), "1 write failed: no space")
		f.expect("once the guest is back", []any{back.State(), back.Reads, back.WaitNode}, "[booted 6 10s]")
		f.restartOrigin()
		report.Started, report.VMs = time.Now(), []originapi.VM{{Name: "vm", Attached: f.started, Boot: 12 * time.Second}}
		f.report(0, report)
		f.expect("the stall that only the memo has", f.named("vm").WaitNode, "10s")
	})
}

func TestBootsOutlastANodeAndAnOriginThatGoDownTogether(t *testing.T) {
	watching(t, 1, func(f *fixture) {
		booting := originapi.VM{Name: "booting", Attached: f.started, Booting: true, Boot: time.Second, Reads: 5}
		booted := originapi.VM{Name: "booted", Attached: f.started, Boot: 2 * time.Second}
		f.report(0, originapi.Report{VMs: []originapi.VM{booted, booting}})
		f.restartOrigin()
		f.watcher.Expect(addr(0), false)
		disks := f.watcher.disks("")
		f.expect("while the host is down", []string{disks[0].State(), disks[1].State()}, "[booted in 2s booting]")
		f.report(0, originapi.Report{Started: time.Now(), VMs: []originapi.VM{booted, {Name: "booting", Attached: f.started}}})
		back := f.named("booting")
		f.expect("once it is back", []any{back.State(), back.BootTime(), back.Reads}, "[interrupted ≥ 1.0 s 5]")
	})
}

func TestAGuestThatReadsAgainIsNotInterrupted(t *testing.T) {
	watching(t, 1, func(f *fixture) {
		f.report(0, originapi.Report{VMs: []originapi.VM{{Name: "vm", Booting: true, Boot: time.Second, Reads: 5}}})
		for _, reads := range []int64{1, 0} { // its node has given the boot up, and restarts once more
			f.report(0, originapi.Report{Started: time.Now(), VMs: []originapi.VM{{Name: "vm", Reads: reads}}})
			vm := f.named("vm")
			f.expect("the VM", []string{vm.State(), vm.BootTime(), vm.Trouble()}, "[booted 1.0 s ]")
		}
	})
}

func TestLastFiguresFromBeforeANodesRestartCountOnce(t *testing.T) {
	watching(t, 1, func(f *fixture) {
		f.publish("rc")
		heard := originapi.VM{Name: "heard", Image: "rc", Attached: f.started, Boot: time.Second, Reads: 100, Withdrawn: time.Now()}
		late := originapi.VM{Name: "late", Image: "rc", Attached: f.started, Booting: true, Boot: time.Second, Reads: 5}
		f.report(0, originapi.Report{VMs: []originapi.VM{late}, Detached: []originapi.VM{heard}})
		f.report(0, originapi.Report{VMs: []originapi.VM{late}})
		late.Reads, late.Outcome, late.Withdrawn = 7, originapi.JobPassed, time.Now()
		f.report(0, originapi.Report{Started: time.Now().Add(time.Second), Detached: []originapi.VM{heard, late}})
		image := f.view().Images[0]
		f.expect("guests, boots and reads", []any{image.Guests, image.Booted, image.Reads}, "[2 2 107]")
	})
}

func TestADownHostsDisksComeFromTheOriginThatHeardOfItLast(t *testing.T) {
	watching(t, 1, func(f *fixture) {
		restartedView := func() View { // with the host down
			down := &fixture{Roster: roster.New(), t: t, watcher: f.watcher}
			defer down.Close()
			down.restartOrigin()
			down.watcher.Expect(addr(0), false)
			return down.watcher.View(originapi.WatchQuery{Disks: true})
		}
		empty := restartedView()
		f.report(0, originapi.Report{VMs: []originapi.VM{{Name: "gone", Attached: f.started}}})
		stale := restartedView()
		f.report(0, originapi.Report{VMs: []originapi.VM{{Name: "new", Attached: f.started}}})
		fresh := restartedView()
		for _, views := range []map[string]View{{"a": empty, "b": fresh, "c": stale}, {"a": stale, "b": fresh}, {"a": fresh, "b": fresh}} {
			if got := Merge([]string{"a", "b", "c"}, views).Disks; len(got) != 1 || got[0].Name != "new" || !got[0].HostDown {
				t.Errorf("the disks are %+v", got)
			}
		}
	})
}

func TestTheFirstReleasesMemosAreRead(t *testing.T) {
	watching(t, 0, func(f *fixture) {
		var memos []Memo
		must.Pass(t, json.Unmarshal([]byte(`[{"addr":"a:1","rack":"r1"},{"addr":"b:1","rack":"r2","drain":"drained"},{"addr":"forgotten:1"}]`), &memos))
		f.watcher = New(f)
		f.watcher.BeginRecall()(memos, Past{})
		f.watcher.Expect("a:1", false)
		f.watcher.Expect("b:1", false)
		f.expect("hosts", f.view().Hosts, "[{a:1   r1 missing not checked in for 0s 0} {b:1   r2 drained  0}]")
	})
}

func TestAHostThatIsDownFollowsTheChangesOfItsStatement(t *testing.T) {
	watching(t, 2, func(f *fixture) {
		state := func(drained bool) {
			f.watcher.FollowDrains(map[string]map[string]bool{
				addr(0): {"now": drained, "before it was installed anew": false, "before that": true},
				addr(1): {"of an earlier release": false},
			})
			time.Sleep(2 * Period)
		}
		f.report(0, originapi.Report{Drain: grid.Drained})
		f.report(1, originapi.Report{Drain: grid.Drained})
		state(true)
		state(false) // it is cut off from this origin, which has yet to notice
		f.Leave(addr(0), time.Now())
		f.Leave(addr(1), time.Now())
		time.Sleep(Period)
		state(false)
		f.expectStates(Missing, Drained)
		state(true)
		f.expectStates(Drained, Drained)
	})
}

func TestADeadHostWhoseIDsBothChangeIsMissed(t *testing.T) {
	watching(t, 2, func(f *fixture) {
		f.report(0, originapi.Report{})
		f.report(1, originapi.Report{})
		f.watcher.FollowDrains(map[string]map[string]bool{addr(0): {"a": false}, addr(1): {"b": false}})
		f.Leave(addr(0), time.Now())
		f.Leave(addr(1), time.Now())
		time.Sleep(2 * Period)
		f.watcher.FollowDrains(map[string]map[string]bool{addr(0): {"a": true, "b": false}, addr(1): {"b": true, "a": false}})
		time.Sleep(2 * Period)
		f.expectStates(Missing, Missing)
	})
}

func TestAFailedJobThatOnlyAnotherOriginHeardOfIsShown(t *testing.T) {
	failed := VM{VM: originapi.VM{Name: "job", Attached: time.Unix(2, 0), FailedWrites: 1}, Ended: true}
	earlier := VM{VM: originapi.VM{Name: "job", Attached: time.Unix(1, 0)}, Ended: true}
	cutOff := VM{VM: originapi.VM{Name: "fine", Attached: time.Unix(3, 0)}, HostMissing: true}
	farm := Merge([]string{"longest", "other"}, map[string]View{
		"longest": {Started: time.Unix(1, 0), Named: []VM{earlier}},
		"other":   {Started: time.Unix(2, 0), Named: []VM{failed, earlier}, Failing: []VM{cutOff, failed}},
	})
	if !reflect.DeepEqual(farm.Failing, []VM{failed}) || !reflect.DeepEqual(farm.Named, []VM{failed, earlier}) {
		t.Errorf("failing: %+v; named: %+v", farm.Failing, farm.Named)
	}
}
