package catalog

import (
	"errors"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func ledgerOn(disk *crashfs.FS, addr string, vms ...piece.Name) *Ledger {
	return OpenLedger(LedgerConfig{FS: disk, Path: "/host.json", Addr: addr, VMs: func() []piece.Name { return vms }, Log: quiet})
}

// releases has a ledger hear of every removal, and speak.
func (o *only) releases(l *Ledger) {
	_, doomed := o.Held()
	l.Doom(o.addr, doomed)
	o.must(l.Save())
	o.Hear(l.Statement())
}

func (o *only) expectFree(want int) {
	o.Helper()
	if plan, spares, err := o.Collectable(always, Quorum{}, nil); err != nil || len(plan.Free) != want {
		o.Fatalf("gc would free %v, and spare %v (%v)", plan.Free, spares, err)
	}
}

// The original has said nothing since the copy was made, so only the address shows that there are two.
func TestACopyThatDiscardsItsVMsReleasesNothingForTheOriginal(t *testing.T) {
	o, disk := newOnly(t), crashfs.New(1)
	o.publish("rc", false)
	o.Hear(ledgerOn(disk, "h:1", must.Get(o.Image("rc")).Digest).Statement())
	must.Get(o.Remove(always, Quorum{}, []string{"rc"}))
	o.releases(ledgerOn(disk.Crash(), "h:2"))
	o.expectFree(0)
	o.releases(ledgerOn(disk, "h:1"))
	o.expectFree(1)
}

func TestCopiesThatSpokeToDifferentOriginsReleaseNothing(t *testing.T) {
	a, b, disk := newOnly(t), newOnly(t), crashfs.New(1)
	a.publish("rc", false)
	ledgerOn(disk, "h:1")
	copied := disk.Crash()
	original := ledgerOn(disk, "h:1")
	must.Get(b.Serve(a.since(0)))
	b.must(b.shelve(b.Replica, must.Get(a.Resolve("rc", new(original.Statement()))).Record))
	must.Get(b.Remove(always, Quorum{}, []string{"rc"}))
	ledgerOn(copied, "h:1") // a second start outranks the original
	twin := ledgerOn(copied, "h:1")
	b.releases(twin)
	must.Get(b.Serve(a.since(0)))
	b.releases(twin)
	b.expectFree(0)
	for _, l := range []*Ledger{original, twin} {
		if err := b.Admit(l.Statement()); !errors.Is(err, ErrCloned) {
			t.Errorf("one of them keeps the ID: %v", err)
		}
	}
}

func TestAHostKeepsItsIDThroughRestartsThatNoOriginSaw(t *testing.T) {
	o, disk := newOnly(t), crashfs.New(1)
	for unseen := range 2 * trailRuns {
		for range unseen {
			ledgerOn(disk, "h:1")
		}
		l := ledgerOn(disk, "h:1")
		o.must(l.Take(store.Record{Name: "rc"})) // which a crash may now lose
		o.must(o.Admit(l.Statement()))
		o.Hear(l.Statement())
		l.Accepted()
		if trail := l.Page().Trail; len(trail) > trailRuns {
			t.Fatalf("its trail has %d runs", len(trail))
		}
		if unseen%2 == 0 {
			o.must(l.Save())
		}
	}
	if hosts := o.Hosts(); len(hosts) != 1 {
		t.Errorf("one host became %v", hosts)
	}
}

func TestACopyDoesNotOutgrowItsOriginalsWordByRestarting(t *testing.T) {
	for _, restarts := range []int{1, trailRuns + 2, maxTrailRuns + 2} {
		o, disk := newOnly(t), crashfs.New(1)
		o.publish("rc", false)
		ledgerOn(disk, "h:1")
		copied := disk.Crash()
		o.Hear(ledgerOn(disk, "h:1", must.Get(o.Image("rc")).Digest).Statement())
		must.Get(o.Remove(always, Quorum{}, []string{"rc"}))
		for range restarts {
			ledgerOn(copied, "h:1")
		}
		clone := ledgerOn(copied, "h:1")
		o.releases(clone)
		o.expectFree(0)
		if trail := clone.Page().Trail; len(trail) > maxTrailRuns {
			t.Errorf("its trail has %d runs", len(trail))
		}
	}
}

// The original is cut off once it has its answer, and the origin loses power.
func TestAnAnsweredAttachOutlastsACopyFromBeforeItsRun(t *testing.T) {
	o, disk := newOnly(t), crashfs.New(1)
	o.publish("rc", false)
	o.Hear(ledgerOn(disk, "h:1").Statement())
	o.must(o.SaveHosts())
	copied := disk.Crash()
	must.Get(o.Resolve("rc", new(ledgerOn(disk, "h:1").Statement())))
	o.restart()
	must.Get(o.Remove(always, Quorum{}, []string{"rc"}))
	o.releases(ledgerOn(copied, "h:1"))
	o.expectFree(0)
}

func TestARestartedHostBootsFromAnOriginThatCannotWrite(t *testing.T) {
	o, disk := newOnly(t), crashfs.New(1)
	o.publish("rc", false)
	must.Get(o.Resolve("rc", new(ledgerOn(disk, "h:1").Statement())))
	o.disk.full = true
	_, err := o.Resolve("rc", new(ledgerOn(disk, "h:1").Statement()))
	o.must(err)
}

// The copy has the original's address, and discards a disk that both have. Origins see exactly a restart.
func TestOnlyTheSameMachineReleasesForAHost(t *testing.T) {
	first := Machine{"boot1", []string{"a", "b"}}
	for name, c := range map[string]struct {
		before, after Machine
		frees         int
	}{
		"a clone":                      {first, Machine{"boot2", []string{"c", "d"}}, 0},
		"a clone that shows nothing":   {first, Machine{}, 0},
		"a clone that hides its boot":  {Machine{"", []string{"a"}}, Machine{"", []string{"c"}}, 0},
		"a reboot with a new card":     {first, Machine{"boot2", []string{"b", "c"}}, 1},
		"a container that was started": {first, Machine{"boot1", []string{"c"}}, 1},
		"an upgrade":                   {Machine{}, first, 1},
	} {
		t.Run(name, func(t *testing.T) {
			o, disk := newOnly(t), crashfs.New(1)
			open := func(m Machine, vms ...piece.Name) *Ledger {
				return OpenLedger(LedgerConfig{FS: disk, Path: "/host.json", Addr: "h:1", Machine: m, VMs: func() []piece.Name { return vms }, Log: quiet})
			}
			o.publish("rc", false)
			o.Hear(open(c.before, must.Get(o.Image("rc")).Digest).Statement())
			must.Get(o.Remove(always, Quorum{}, []string{"rc"}))
			o.releases(open(c.after))
			o.expectFree(c.frees)
		})
	}
}
