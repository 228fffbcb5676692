package dashboard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/origin/originapi"
)

func (f *fixture) expectProgress(want string) {
	f.t.Helper()
	f.expect("the image's progress", f.view().Images[0].progress(), want)
}

func TestSilenceIsNoStall(t *testing.T) {
	watching(t, 1, func(f *fixture) {
		vm := originapi.VM{Name: "vm", Attached: f.started, Booting: true, Boot: time.Second}
		f.report(0, originapi.Report{VMs: []originapi.VM{vm}})
		time.Sleep(20 * time.Second)
		vm.Boot, vm.WaitNode = 21*time.Second, time.Second/2
		f.report(0, originapi.Report{Started: time.Now(), VMs: []originapi.VM{vm}})
		f.expect("the worst wait and the trouble", []any{f.named("vm").WorstWait(), f.named("vm").Trouble()}, "[500ms ]")
	})
}

func TestARefusedDiskIsInTrouble(t *testing.T) {
	watching(t, 1, func(f *fixture) {
		f.report(0, originapi.Report{VMs: []originapi.VM{{Name: "vm", Refused: true}}})
		f.expect("in trouble", names(f.view().Failing), "[vm]")
		f.expect("says why", strings.Contains(f.named("vm").Trouble(), "refuses its disk"), true)
	})
}

func TestARetryOnAResumedDiskIsAnotherGuest(t *testing.T) {
	watching(t, 1, func(f *fixture) {
		f.publish("rc")
		first := originapi.VM{Name: "vm", Image: "rc", Attached: f.started, Booting: true, Boot: time.Second, Reads: 1, Outcome: originapi.JobFailed}
		f.report(0, originapi.Report{Detached: []originapi.VM{first}})
		retry := first
		retry.Resumed, retry.Outcome = time.Now(), ""
		f.report(0, originapi.Report{VMs: []originapi.VM{retry}, Detached: []originapi.VM{first}})
		retry.Outcome = originapi.JobPassed
		f.report(0, originapi.Report{Detached: []originapi.VM{first, retry}})
		f.expectProgress("2 started, 0 booting, 1 done, 1 cut short")
	})
}

func TestAGuestThatNeverReadHasNotBooted(t *testing.T) {
	for outcome, want := range map[originapi.Outcome]string{"": "", originapi.JobPassed: "", originapi.JobFailed: ", 1 cut short"} {
		watching(t, 1, func(f *fixture) {
			f.publish("rc")
			f.report(0, originapi.Report{Detached: []originapi.VM{{Name: "vm", Image: "rc", Outcome: outcome}}})
			f.expectProgress("1 started, 0 booting, 0 done" + want)
		})
	}
}

func TestARecalledVMIsNoStorm(t *testing.T) {
	watching(t, 1, func(f *fixture) {
		f.publish("rc")
		f.report(0, originapi.Report{Detached: []originapi.VM{{Name: "old", Image: "rc", Attached: f.started, Boot: time.Second, FailedWrites: 1}}})
		f.report(0, originapi.Report{})
		f.restartOrigin()
		v := f.view()
		f.expect("storms, and VMs in trouble", []any{len(v.Images[0].Storms), names(v.Failing)}, "[0 [old]]")
	})
}

func (f *fixture) disks() (disks []string) {
	for _, disk := range f.watcher.View(originapi.WatchQuery{Disks: true}).Disks {
		disks = append(disks, fmt.Sprint(disk.Name, " ", disk.Host, " ", disk.HostDown))
	}
	return disks
}

func TestADownHostsDisksOutlastTheOrigin(t *testing.T) {
	watching(t, 1, func(f *fixture) {
		f.report(0, originapi.Report{VMs: []originapi.VM{{Name: "kept", Kept: true}, {Name: "live", Boot: time.Second}}})
		f.Leave(addr(0), time.Now())
		f.Forget(addr(0)) // a restarted origin's roster is empty
		for range 2 {
			f.restartOrigin()
			f.watcher.Expect(addr(0), false)
			f.expect("disks", f.disks(), "[kept host0:7401 true live host0:7401 true]")
		}
	})
}

func TestAVMIsOneWhenItsHostTakesAnotherAddress(t *testing.T) {
	for _, forgottenFirst := range []bool{false, true} {
		watching(t, 2, func(f *fixture) {
			f.publish("rc")
			vm := originapi.VM{Name: "vm", Image: "rc", Attached: f.started, Boot: time.Second, Reads: 5}
			f.report(0, originapi.Report{VMs: []originapi.VM{vm}})
			f.Leave(addr(0), time.Now())
			if forgottenFirst {
				f.Forget(addr(0))
				f.watcher.Forget(addr(0))
			}
			f.report(1, originapi.Report{Started: time.Now(), VMs: []originapi.VM{vm}})
			f.expectProgress("1 started, 0 booting, 1 done")
			f.expect("reads", f.view().Images[0].Reads, 10)
			f.expect("disks", f.disks(), "[vm host1:7401 false]")
		})
	}
}

func TestAVMOnOtherBytesOfANameDoesNotCountForTheImage(t *testing.T) {
	watching(t, 1, func(f *fixture) {
		f.publish("rc")
		f.report(0, originapi.Report{VMs: []originapi.VM{{Name: "vm", Image: "rc"}, {Name: "of-another-farm", Image: "rc", Digest: piece.Name{1}}}})
		f.expect("guests", f.view().Images[0].Guests, 1)
	})
}

// N2635.
func TestBootsThatAreNoLongerTimedStayOutOfTheMedian(t *testing.T) {
	watching(t, 3, func(f *fixture) {
		f.publish("rc")
		boots := func(name string, count int, boot time.Duration, booting bool) (vms []originapi.VM) {
			for i := range count {
				vms = append(vms, originapi.VM{Name: fmt.Sprint(name, i), Image: "rc", Attached: f.started, Boot: boot, Booting: booting})
			}
			return vms
		}
		killed := boots("killed", 2, time.Second, true)
		killed[0].Outcome, killed[1].Outcome = originapi.JobVanished, originapi.JobVanished
		f.report(0, originapi.Report{VMs: boots("paused", 3, time.Second, true)})
		f.report(1, originapi.Report{Detached: killed})
		f.Leave(addr(0), time.Now())
		f.expect("with no boot to time", f.view().Images[0].Latest().summary()[8:], ": 5 started, 0 booting, 0 done, 2 cut short, 3 on missing hosts; median -")
		f.report(2, originapi.Report{VMs: boots("well", 1, 3*time.Second, false)})
		image := f.view().Images[0]
		f.expect("median", image.MedianBoot, 3*time.Second)
		f.expect("cut short", image.CutShort, 2)
	})
}
