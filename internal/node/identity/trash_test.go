package identity

import (
	"errors"
	"math"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

var rc = recordOf("rc").Digest

func TestWithNoRestartAnImageIsFreedOnceItsHostsHaveDoneWithIt(t *testing.T) {
	f, vms := newFarm(t), []piece.Name{rc}
	gone := hostOn(crashfs.New(1), "gone:1")
	must.Do(f.call(gone))
	f.do(binding("rc"))
	user := Open(Config{FS: crashfs.New(1), Path: "/host.json", Location: Location{Addr: "h:1"}, VMs: func() []piece.Name { return vms }, Log: quiet})
	idle := hostOn(crashfs.New(1), "idle:1")
	must.Pass(t, f.call(user), f.call(idle))
	f.do(removal("rc"))
	must.Do(f.call(user))
	if spares := f.sweep(catalog.DefaultGrace).Spares; len(spares) != 2 {
		t.Errorf("the image stays for %+v", spares)
	}
	must.Do(f.call(idle))
	f.expectFreed(0)
	vms = []piece.Name{{}} // a disk whose record cannot be read
	must.Do(f.call(user))
	f.expectFreed(0)
	vms = nil
	must.Do(f.call(user))
	f.expectFreed(catalog.DefaultGrace, "rc")
}

// X1: nothing tells this copy from a restart.
func TestACopyOfAHostFreesNothingUnderItsOriginalWithinTheGrace(t *testing.T) {
	f, disk := newFarm(t), crashfs.New(1)
	f.do(binding("rc"))
	must.Do(f.call(hostOn(disk, "h:1", rc)))
	f.do(removal("rc"))
	must.Do(f.call(hostOn(disk.Crash(), "h:1")))
	f.now = f.now.Add(6 * day)
	if held := f.sweep(catalog.DefaultGrace).Held; len(held) != 1 || held[0].For != day {
		t.Fatalf("the trash holds %+v", held)
	}
	original := hostOn(disk, "h:1", rc)
	if err := f.call(original); errors.Is(err, catalog.ErrCloned) {
		original.Renew(original.State().ID)
	}
	must.Do(f.call(original))
	f.now = f.now.Add(100 * day)
	f.expectFreed(0)
}

// X4: the origin restarts before the log has heard of the host.
func TestAnOriginsRestartKeepsAnImageForTheGrace(t *testing.T) {
	f := newFarm(t)
	f.do(binding("rc"))
	must.Do(f.Arrive(hostOn(crashfs.New(1), "h:1").Statement()))
	f.now = f.now.Add(30 * day)
	f.restart()
	f.do(binding("later")) // N1788: the restart may have been a restore, whose lost history had this image too
	f.do(removal("rc", "later"))
	f.expectFreed(catalog.DefaultGrace)
	f.now = f.now.Add(catalog.DefaultGrace - time.Second)
	f.expectFreed(catalog.DefaultGrace)
	f.restart() // after the release, so it counts no more
	f.now = f.now.Add(time.Second)
	f.expectFreed(catalog.DefaultGrace, "rc", "later")
}

func TestAClaimUndoesARelease(t *testing.T) {
	f, disk := newFarm(t), crashfs.New(1)
	f.do(binding("rc"))
	f.restart()
	f.do(removal("rc"))
	f.expectFreed(catalog.DefaultGrace)
	f.now = f.now.Add(6 * day)
	must.Pass(t, f.call(hostOn(disk, "h:1", rc)), f.call(hostOn(disk, "h:1")))
	f.now = f.now.Add(2 * day)
	f.expectFreed(catalog.DefaultGrace)
	f.now = f.now.Add(5 * day)
	f.expectFreed(catalog.DefaultGrace, "rc")
}

func TestAnotherOriginsLateWordThatAHostHasLeftFreesNothing(t *testing.T) {
	f, host := newFarm(t), hostOn(crashfs.New(1), "h:1")
	left := catalog.News{host.State().ID: {Statement: host.Statement().Statement}}
	must.Do(f.Arrive(host.Statement()))
	f.report()
	f.do(binding("rc"))
	f.do(removal("rc"))
	f.log(catalog.Command{Hear: left})
	if swept := f.log(catalog.Command{Sweep: &catalog.Sweep{Removals: 1, Runs: []string{f.run}}}).Swept; len(swept.Freed) > 0 {
		t.Error("the image was freed under a host that could have attached it")
	}
}

// The tests from here on give no grace, so they show what holds for good.

func TestACopyAtAnotherAddressReleasesNothingForTheOriginal(t *testing.T) {
	f, disk := newFarm(t), crashfs.New(1)
	f.do(binding("rc"))
	must.Do(f.call(hostOn(disk, "h:1", rc)))
	f.do(removal("rc"))
	must.Do(f.call(hostOn(disk.Crash(), "h:2")))
	f.expectFreed(0)
	must.Do(f.call(hostOn(disk, "h:1")))
	f.expectFreed(0, "rc")
}

func TestCopiesThatSpokeToDifferentOriginsReleaseNothing(t *testing.T) {
	f, disk := newFarm(t), crashfs.New(1)
	f.do(binding("rc"))
	hostOn(disk, "h:1")
	copied := disk.Crash()
	original := hostOn(disk, "h:1")
	elsewhere := catalog.News{original.State().ID: {Statement: original.Statement().Statement, Horizon: 1}}
	f.do(removal("rc"))
	hostOn(copied, "h:1") // a second start outranks the original
	twin := hostOn(copied, "h:1")
	must.Do(f.call(twin))
	f.log(catalog.Command{Hear: elsewhere})
	f.expectFreed(0)
	for _, l := range []*Host{original, twin} {
		if err := f.call(l); !errors.Is(err, catalog.ErrCloned) {
			t.Errorf("one of them keeps the ID: %v", err)
		}
	}
}

func TestAHostKeepsItsIDThroughRestartsThatNoOriginSaw(t *testing.T) {
	f, disk := newFarm(t), crashfs.New(1)
	for unseen := range 2 * catalog.TrailRuns {
		for range unseen {
			hostOn(disk, "h:1")
		}
		l := hostOn(disk, "h:1")
		must.Pass(t, f.call(l), l.Take(store.Record{Name: "rc"})) // which a crash may now lose
		l.Accepted()
		if trail := l.State().Trail; len(trail) > catalog.TrailRuns {
			t.Fatalf("its trail has %d runs", len(trail))
		}
		if unseen%2 == 0 {
			must.Do(l.Save())
		}
	}
	if hosts := f.Hosts(); len(hosts) != 1 {
		t.Errorf("one host became %v", hosts)
	}
}

func TestACopyDoesNotOutgrowItsOriginalsWordByRestarting(t *testing.T) {
	for _, restarts := range []int{1, catalog.TrailRuns + 2, maxTrailRuns + 2} {
		f, disk := newFarm(t), crashfs.New(1)
		f.do(binding("rc"))
		hostOn(disk, "h:1")
		copied := disk.Crash()
		must.Do(f.call(hostOn(disk, "h:1", rc)))
		f.do(removal("rc"))
		for range restarts {
			hostOn(copied, "h:1")
		}
		clone := hostOn(copied, "h:1")
		_ = f.call(clone) // it is refused, unless it has taken a new ID
		f.expectFreed(0)
		if trail := clone.State().Trail; len(trail) > maxTrailRuns {
			t.Errorf("its trail has %d runs", len(trail))
		}
	}
}

// The copy has the original's address, and discards a disk that both have.
func TestOnlyTheSameMachineReleasesForAHost(t *testing.T) {
	first := Machine{"boot1", []string{"a", "b"}}
	for name, c := range map[string]struct {
		before, after Machine
		freed         []string
	}{
		"a clone":                      {first, Machine{"boot2", []string{"c", "d"}}, nil},
		"a clone that shows nothing":   {first, Machine{}, nil},
		"a clone that hides its boot":  {Machine{"", []string{"a"}}, Machine{"", []string{"c"}}, nil},
		"a reboot with a new card":     {first, Machine{"boot2", []string{"b", "c"}}, []string{"rc"}},
		"a container that was started": {first, Machine{"boot1", []string{"c"}}, []string{"rc"}},
		"an upgrade":                   {Machine{}, first, []string{"rc"}},
	} {
		t.Run(name, func(t *testing.T) {
			f, disk := newFarm(t), crashfs.New(1)
			open := func(m Machine, vms ...piece.Name) *Host {
				return Open(Config{FS: disk, Path: "/host.json", Location: Location{Addr: "h:1"}, Machine: m, VMs: func() []piece.Name { return vms }, Log: quiet})
			}
			f.do(binding("rc"))
			must.Do(f.call(open(c.before, rc)))
			f.do(removal("rc"))
			must.Do(f.call(open(c.after)))
			f.expectFreed(0, c.freed...)
		})
	}
}

func TestOnlyAHostsSecretSpeaksForIt(t *testing.T) {
	f, l, forger := newFarm(t), hostOn(crashfs.New(1), "h:1", rc), hostOn(crashfs.New(2), "forger:1")
	f.do(binding("rc"))
	must.Do(f.call(l))
	f.do(removal("rc"))
	id := l.State().ID
	for _, secret := range []string{"", id, forger.State().Secret} {
		if f.Arrive(catalog.Caller{ID: id, Secret: secret, Statement: catalog.Statement{Version: math.MaxInt64, Farm: f.Farm(), Heeded: []string{"rc"}}}) == nil {
			t.Errorf("the secret %q was accepted", secret)
		}
	}
	forger.state.Former = catalog.Former{ID: id, Version: math.MaxInt64}
	must.Do(f.call(forger))
	f.expectFreed(0)
}

func TestAnUpgradedHostTakesOverItsFormerIDAndItsCopyDoesNot(t *testing.T) {
	f, disk := newFarm(t), crashfs.New(1)
	f.do(binding("rc"))
	f.unseal(hostOn(disk, "h:1"))
	copied := disk.Crash()
	f.unseal(hostOn(disk, "h:1", rc))
	f.do(removal("rc"))
	for range 2 * catalog.TrailRuns {
		twin := hostOn(copied, "h:1")
		must.Do(f.call(twin))
		twin.Accepted()
		f.expectFreed(0)
	}
	must.Do(f.call(hostOn(disk, "h:1")))
	f.expectFreed(0, "rc")
}

func TestALateForgetSparesAHostThatHasReturned(t *testing.T) {
	f, disk := newFarm(t), crashfs.New(1)
	l := hostOn(disk, "h:1")
	must.Do(f.call(l))
	forget := catalog.Command{ForgetHosts: map[string]uint64{l.State().ID: f.Host(l.State().ID).Version}}
	if outcome := f.Try(forget, forget); outcome[0].Err() != nil || outcome[1].Err() != nil {
		t.Errorf("a forget and its repeat gave %+v", outcome)
	}
	must.Do(f.call(hostOn(disk, "h:1")))
	if f.log(forget).Err() == nil || len(f.Hosts()) != 1 {
		t.Error("the host was forgotten")
	}
}
