package dashboard

import (
	"context"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/pieceserver"
	"swarmboot/internal/origin/roster"
	"swarmboot/internal/platform/health"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/swarm/grid"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// fixture is a watcher on a real roster, with a clock that only the test moves.
type fixture struct {
	*roster.Roster
	t       *testing.T
	watcher *Watcher
	started time.Time
	images  []catalog.Listing
	key     keys.Trust
	others  []Origin
}

func (fixture) Stats() pieceserver.Stats                         { return pieceserver.Stats{} }
func (fixture) Addr() string                                     { return "origin:7400" }
func (f fixture) Health() Health                                 { return Health{Key: f.key} }
func (f fixture) Others() []Origin                               { return f.others }
func (fixture) Unheld(catalog.Receipt) ([]catalog.Listing, bool) { return nil, false }

func (f fixture) Images() []catalog.Listing { return f.images }

func (f *fixture) publish(names ...string) {
	for _, name := range names {
		f.images = append(f.images, catalog.Listing{Record: store.Record{Name: name, Published: time.Now()}, Held: true})
	}
}

func watching(t *testing.T, hosts int, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Roster: roster.New(), t: t, started: time.Now()}
		defer f.Close()
		f.watcher = New(f)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go f.watcher.Run(ctx)
		for i := range hosts {
			if err := f.Join(originapi.Hello{Self: grid.Member{Addr: addr(i), Rack: fmt.Sprint("rack", i/20)}}); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(Period / 2)
		test(f)
	})
}

func addr(host int) string { return fmt.Sprintf("host%d:7401", host) }

// report hands in a report, and lets one sample pass.
func (f *fixture) report(host int, report originapi.Report) {
	if report.Started.IsZero() {
		report.Started = f.started
	}
	f.SetReport(addr(host), 1, report)
	time.Sleep(Period)
}

func (f *fixture) view() View { return f.watcher.View(originapi.WatchQuery{}) }

func (f *fixture) expect(what string, got, want any) {
	f.t.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		f.t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func (f *fixture) expectStates(want ...State) {
	f.t.Helper()
	var got []State
	for _, h := range f.view().Hosts {
		got = append(got, h.State)
	}
	f.expect("states", got, want)
}

func TestTrafficIsCountedOnceAcrossRestarts(t *testing.T) {
	watching(t, 2, func(f *fixture) {
		f.report(0, originapi.Report{FromPeers: 100})
		f.report(0, originapi.Report{FromPeers: 130})
		f.report(0, originapi.Report{FromPeers: 500, Started: time.Now()}) // restarted, and already past its old count
		old := f.started.Add(-time.Hour)
		f.report(1, originapi.Report{FromPeers: 9000, Started: old}) // from before the origin started
		f.report(1, originapi.Report{FromPeers: 9007, Started: old})
		var got []int64
		for _, s := range f.view().Samples {
			got = append(got, s.FromPeers)
		}
		f.expect("samples", got, []int64{100, 30, 500, 0, 7})
		time.Sleep(time.Hour)
		f.expect("total", f.view().Total.FromPeers, 637)
		f.expect("samples kept", len(f.view().Samples), maxSamples)
	})
}

func TestImagesKeepTheirDetachedBootsAndTheirOwnBytes(t *testing.T) {
	watching(t, 1, func(f *fixture) {
		f.publish("old", "new")
		idle := originapi.VM{Name: "idle", Image: "old", Attached: time.Now(), Boot: time.Second, Reads: 5}
		f.report(0, originapi.Report{FromOrigins: 40, VMs: []originapi.VM{idle}})
		quick := originapi.VM{Name: "quick", Image: "new", Attached: time.Now(), Boot: 2 * time.Second, Reads: 10}
		late := originapi.VM{Name: "late", Image: "new", Attached: time.Now(), Boot: 9 * time.Second, Booting: true, Reads: 20, SlowReads: 1}
		f.report(0, originapi.Report{FromOrigins: 50, FromPeers: 600, VMs: []originapi.VM{idle, quick, late}})
		f.expect("booting", f.view().Counts, Counts{Up: 1, VMs: 3, Booting: 1})
		kept := originapi.VM{Name: "late", Image: "new", Attached: late.Attached, Kept: true}
		f.report(0, originapi.Report{FromOrigins: 50, FromPeers: 700, VMs: []originapi.VM{idle, kept}})
		f.report(0, originapi.Report{FromOrigins: 50, FromPeers: 5000, VMs: []originapi.VM{idle, kept}}) // warming

		v := f.watcher.View(originapi.WatchQuery{VM: "late"})
		var got []string
		for _, i := range v.Images {
			got = append(got, fmt.Sprintln(i.Name, i.Boots, i.Reads, i.SlowReads, i.FromPeers, i.FromOrigins, i.Slowest[0].Name))
		}
		f.expect("images", got, []string{"new 2 30 1 700 10 late\n", "old 1 5 0 0 40 idle\n"})
		f.expect("counts", v.Counts, Counts{Up: 1, VMs: 1})
		f.expect("the named VM", []any{len(v.Named), v.Named[0].State(), v.Named[0].BootTime()}, []any{1, "cut short", "≥ 9.0 s"})
	})
}

func TestEndedVMsAreBounded(t *testing.T) {
	watching(t, 1, func(f *fixture) {
		f.publish("rc")
		for range maxEnded/1000 + 2 {
			var vms []originapi.VM
			for i := range 1000 {
				vms = append(vms, originapi.VM{Name: fmt.Sprint("vm", i), Image: "rc", Attached: time.Now(), Boot: time.Second})
			}
			f.report(0, originapi.Report{VMs: vms})
		}
		f.expect("boots", f.view().Images[0].Boots, maxEnded+1000)
		f.expect("partial", f.view().Images[0].Latest().Partial, true)
	})
}

func TestSlowHosts(t *testing.T) {
	watching(t, 3, func(f *fixture) {
		f.report(0, originapi.Report{Suspects: []string{addr(1), addr(2)}})
		f.expectStates(Up, Up, Up)
		f.report(1, originapi.Report{Suspects: []string{addr(2)}})
		f.expectStates(Up, Up, Slow)
		var reads originapi.Reads
		reads.ByLatency[len(originapi.LatencyBounds)] = 1
		f.report(0, originapi.Report{Reads: reads})
		f.expectStates(Slow, Up, Up)
		time.Sleep(health.Memory)
		f.expectStates(Up, Up, Up)
	})
}

func TestMissingHostsOutlastTheRoster(t *testing.T) {
	watching(t, 3, func(f *fixture) {
		f.report(1, originapi.Report{VMs: []originapi.VM{{Name: "vm", Image: "rc", Booting: true, Boot: time.Second}}})
		f.expectStates(Up, Booting, Up)
		f.Leave(addr(1), time.Now())
		f.Leave(addr(2), time.Now())
		time.Sleep(time.Hour)
		f.expect("hosts in the roster", len(f.Hosts()), 1)
		f.expect("counts", f.view().Counts, Counts{Up: 1, Missing: 2})
		f.expect("why", f.view().Hosts[1].Why, "not checked in for 1h0m0s")
		f.expect("forgotten", f.watcher.Forget(addr(2)), true)
		f.expectStates(Up, Missing)
		time.Sleep(MissingLife)
		f.expectStates(Up)
	})
}

func TestMergeTakesTheFullestView(t *testing.T) {
	now := time.Now()
	f := Merge([]string{"a", "b", "c", "d"}, map[string]View{
		"b": {Counts: Counts{Up: 3}, Started: now.Add(-time.Hour), Served: pieceserver.Stats{Bytes: 7}},
		"c": {Counts: Counts{Up: 4}, Started: now},
		"d": {Counts: Counts{Up: 4}, Started: now.Add(-time.Minute)},
	})
	want := []Origin{{Addr: "a"}, {Addr: "b", Up: true, HostsUp: 3, Stats: pieceserver.Stats{Bytes: 7}}, {Addr: "c", Up: true, HostsUp: 4}, {Addr: "d", Up: true, HostsUp: 4}}
	if f.SeenFrom != "d" || !reflect.DeepEqual(f.Origins, want) {
		t.Errorf("got %s and %+v", f.SeenFrom, f.Origins)
	}
}

func TestTextIsNotObeyedByATerminal(t *testing.T) {
	var out strings.Builder
	Farm{View: View{Hosts: []Host{{Addr: "a:1", Rack: "r\x1b[2J\n", State: Missing, Why: "gone"}}}}.WriteText(&out)
	if !strings.Contains(out.String(), `r\x1b[2J\n`) {
		t.Errorf("got %q", out.String())
	}
}

func TestADetachedVMsLastFiguresCountOnce(t *testing.T) {
	watching(t, 1, func(f *fixture) {
		long, brief := originapi.VM{Name: "long", Attached: f.started, Reads: 1}, originapi.VM{Name: "brief", Attached: f.started, Reads: 5}
		f.report(0, originapi.Report{VMs: []originapi.VM{long}})
		long.Reads = 9
		f.report(0, originapi.Report{VMs: []originapi.VM{long}, Detached: []originapi.VM{long}})
		long.Reads = 10
		for range 2 {
			f.report(0, originapi.Report{Detached: []originapi.VM{long, brief}})
		}
		f.report(0, originapi.Report{})
		f.watcher.mu.Lock()
		defer f.watcher.mu.Unlock()
		if ended := f.watcher.ended; len(ended) != 2 || ended[0].Reads+ended[1].Reads != 15 {
			t.Fatalf("the ended VMs are %+v", ended)
		}
	})
}

func (f *fixture) named(name string) VM {
	f.t.Helper()
	vms := f.watcher.View(originapi.WatchQuery{VM: name}).Named
	if len(vms) != 1 {
		f.t.Fatalf("the VMs named %s are %+v", name, vms)
	}
	return vms[0]
}

func TestAVMIsOneAcrossItsNodesRestarts(t *testing.T) {
	watching(t, 1, func(f *fixture) {
		restart := func(vm originapi.VM) VM {
			vm.Name, vm.Attached = "vm", f.started
			f.report(0, originapi.Report{Started: time.Now(), VMs: []originapi.VM{vm}})
			return f.named("vm")
		}
		restart(originapi.VM{Booting: true, Boot: 2 * time.Second, Reads: 100, ReadMax: time.Second})
		time.Sleep(9 * time.Second)
		vm := restart(originapi.VM{WaitNode: 10 * time.Second})
		f.expect("before the guest is back", []any{vm.State(), vm.BootTime(), vm.Reads}, []any{"interrupted", "≥ 2.0 s", 100})
		time.Sleep(4 * time.Second)
		vm = restart(originapi.VM{Boot: 21 * time.Second, Reads: 50, WaitNode: 5 * time.Second})
		f.expect("after its boot", []any{vm.State(), vm.BootTime(), vm.Reads, vm.ReadMax, vm.WaitNode}, []any{"booted", "21.0 s", 150, "1s", "10s"})
		time.Sleep(time.Minute)
		vm = restart(originapi.VM{Boot: 21 * time.Second})
		f.expect("after a later restart", []any{vm.State(), vm.BootTime(), vm.Reads, vm.WaitNode}, []any{"booted", "21.0 s", 150, "10s"})
	})
}

func TestAPauseStaysVisibleThroughTheNodesRestart(t *testing.T) {
	watching(t, 1, func(f *fixture) {
		f.report(0, originapi.Report{Pause: health.Pause{From: time.Unix(0, 0), To: time.Unix(4, 0)}})
		f.report(0, originapi.Report{Started: time.Now()})
		f.expectStates(Slow)
		f.expect("it gives the length", strings.Contains(f.view().Hosts[0].Why, "paused for 4 s"), true)
		time.Sleep(health.Memory)
		f.expectStates(Up)
	})
}

func TestTroubleThatAnOriginHearsOfLateKeepsItsAge(t *testing.T) {
	watching(t, 3, func(f *fixture) {
		dated := time.Now().Add(24 * time.Hour) // its clock is wrong
		then, long := dated.Add(-health.Memory+10*time.Second), dated.Add(-troubleLife)
		var slow originapi.Reads
		slow.ByLatency[len(slow.ByLatency)-1] = 1
		f.report(0, originapi.Report{Dated: dated, FailedWrites: 1, Failed: then, Detached: []originapi.VM{
			{Name: "old", FailedWrites: 1, Withdrawn: long}, {Name: "new", FailedWrites: 1, Withdrawn: then}}})
		f.report(1, originapi.Report{Dated: dated, Reads: slow, SlowRead: then})
		f.report(2, originapi.Report{Dated: dated, Pause: health.Pause{From: long, To: then}})
		f.expectStates(Faulty, Slow, Slow)
		time.Sleep(10 * time.Second)
		f.expectStates(Up, Up, Up)
		if failing := f.view().Failing; len(failing) != 1 || failing[0].Name != "new" {
			t.Errorf("the VMs in trouble are %+v", failing)
		}
	})
}

func TestAReportThatLayInASocketIsCorrectedByTheNext(t *testing.T) {
	watching(t, 1, func(f *fixture) {
		then := time.Now().Add(-troubleLife)
		report := originapi.Report{Dated: then, FailedWrites: 1, Failed: then, SlowRead: then, Pause: health.Pause{To: then},
			Detached: []originapi.VM{{Name: "old", FailedWrites: 1, Withdrawn: then}}}
		report.Reads.ByLatency[len(report.Reads.ByLatency)-1] = 1
		f.report(0, report)
		report.Dated = time.Now()
		f.report(0, report)
		f.expectStates(Up)
		f.expect("VMs in trouble", len(f.view().Failing), 0)
	})
}

func TestTroubleMarksAVMAndItsHost(t *testing.T) {
	for _, c := range []struct {
		report       originapi.Report
		vm           originapi.VM
		host         State
		why, vmState string
	}{
		{originapi.Report{Awaited: []string{"peer:1"}}, originapi.VM{Waiting: 1, WaitingFor: 20 * time.Second}, Slow, "20.0 s, on peer:1", "stuck"},
		{originapi.Report{Reads: originapi.Reads{Failed: 1}}, originapi.VM{FailedReads: 1, Failure: "no source"}, Faulty, "VM vm had an I/O error (no source)", "I/O errors"},
		{originapi.Report{FailedWrites: 1}, originapi.VM{FailedWrites: 1, Failure: "no space"}, Faulty, "no space", "I/O errors"},
		{originapi.Report{Problem: "the disk is full"}, originapi.VM{}, Faulty, "the disk is full", "booted"},
		{originapi.Report{Pause: health.Pause{From: time.Unix(0, 0), To: time.Unix(12, 0)}}, originapi.VM{}, Slow, "paused for 12 s", "booted"},
	} {
		watching(t, 1, func(f *fixture) {
			c.vm.Name, c.vm.Boot = "vm", time.Second
			c.report.VMs = []originapi.VM{c.vm}
			f.report(0, c.report)
			v := f.view()
			if h := v.Hosts[0]; h.State != c.host || !strings.Contains(h.Why, c.why) {
				t.Errorf("the host is %+v, not %s with %q", h, c.host, c.why)
			}
			f.expect("the VM", []any{f.named("vm").State(), len(v.Failing) == 1}, []any{c.vmState, c.vmState != "booted"})
			c.report.VMs, c.report.Problem = nil, ""
			f.report(0, c.report)
			time.Sleep(health.Memory)
			f.expectStates(Up)
		})
	}
}

func TestImagesAreTheCataloguesNewestFirst(t *testing.T) {
	watching(t, 3, func(f *fixture) {
		f.publish("old", "new")
		f.images[1].Held = false
		for host, state := range []originapi.WarmState{originapi.WarmDone, originapi.WarmPending, originapi.WarmFailed} {
			f.report(host, originapi.Report{VMs: []originapi.VM{{Image: "removed", Boot: time.Second}, {Name: "b", Image: "old", Boot: time.Second, Booting: host == 0}},
				Images: map[string]originapi.WarmState{"new": state}})
		}
		v := f.view()
		var got []string
		for _, i := range v.Images {
			got = append(got, fmt.Sprintln(i.Name, i.Origins, i.Warm, i.Guests, i.Booting, i.Booted))
		}
		f.expect("images", got, []string{"new [] {1 1 1} 0 0 0\n", "old [origin:7400] {0 0 0} 3 1 2\n"})
		f.expect("the origin", v.Origins[0].State(), "copying 1 image, 3s behind")
	})
}
