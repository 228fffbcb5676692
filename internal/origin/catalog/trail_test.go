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
		o.must(l.Take(store.Record{Name: "rc"})) // which a crash now loses
		o.must(o.Admit(l.Statement()))
		o.Hear(l.Statement())
	}
	if hosts := o.Hosts(); len(hosts) != 1 {
		t.Errorf("one host became %v", hosts)
	}
}
