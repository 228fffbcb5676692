package catalog

import (
	"fmt"
	"syscall"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func failing(disk *crashfs.FS, kind crashfs.Kind, err error) {
	disk.SetHook(func(op crashfs.Op) error {
		if op.Kind == kind {
			return err
		}
		return nil
	})
}

func TestALedgerThatCannotBeReadKeepsItsID(t *testing.T) {
	disk := crashfs.New(1)
	id := ledgerOn(disk, "h:1").Page().ID
	failing(disk, crashfs.Read, syscall.EIO)
	l := ledgerOn(disk, "h:1")
	if l.ReadyToSpeak() == nil || l.ReadyToAttach() == nil {
		t.Error("it would act without its ledger")
	}
	failing(disk, crashfs.Read, nil)
	must.Do(l.ReadyToAttach())
	if now := l.Statement().ID; now != id {
		t.Errorf("host %s has become %s", id, now)
	}
}

func TestRunsThatCannotSaveTheLedgerAreNotTakenForCopies(t *testing.T) {
	o, disk := newOnly(t), crashfs.New(1)
	for run, full := range []bool{false, true, true, false, true, false} {
		failing(disk, crashfs.Write, map[bool]error{true: syscall.ENOSPC}[full])
		l := ledgerOn(disk, "h:1", piece.Name{byte(1 + run)})
		must.Do(l.ReadyToSpeak())
		if attaches := l.ReadyToAttach() == nil; attaches == full {
			t.Errorf("run %d may attach: %v", run, attaches)
		}
		id := l.Page().ID
		for range 3 {
			must.Do(o.Admit(l.Statement()))
			o.Hear(l.Statement())
			l.Pass(o.Host(id).Version)
		}
		if host := o.Host(id); host.Forked || host.Uses[0] != (piece.Name{byte(1 + run)}) {
			t.Fatalf("after run %d the origin has %+v", run, host)
		}
	}
}

func TestAHostSpeaksOnlyUnderAnIDThatItWillKeep(t *testing.T) {
	disk := crashfs.New(1)
	failing(disk, crashfs.Write, syscall.ENOSPC)
	if ledgerOn(disk, "h:1").ReadyToSpeak() == nil {
		t.Error("a restart would leave the origins waiting for this ID")
	}
}

func TestTheLedgerKeepsTheImagesUsedLast(t *testing.T) {
	l := ledgerOn(crashfs.New(1), "h:1")
	for i := range maxKnown + 10 {
		must.Do(l.Take(store.Record{Name: fmt.Sprint("build", i), Digest: piece.Name{2}}))
		if i%100 == 0 {
			must.Do(l.Take(store.Record{Name: "base", Digest: piece.Name{1}}))
		}
	}
	if _, err := l.Recall("base"); err != nil || len(l.Page().Known) != maxKnown {
		t.Errorf("it knows %d images (%v)", len(l.Page().Known), err)
	}
}

func TestAHostThatTakesANewIDKeepsItsNamesToTheirBytes(t *testing.T) {
	l := ledgerOn(crashfs.New(1), "h:1")
	must.Do(l.Take(store.Record{Name: "rc", Digest: piece.Name{1}}))
	l.Renew(l.Page().ID)
	if _, err := l.Recall("rc"); err == nil {
		t.Error("it would attach an image that no origin spares for this ID")
	}
	if l.Take(store.Record{Name: "rc", Digest: piece.Name{2}}) == nil {
		t.Error("it took other bytes under the name")
	}
}

func TestANameThatNoOriginHasKeepsItsBytesOnAHostThatUsedIt(t *testing.T) {
	l, used := ledgerOn(crashfs.New(1), "h:1"), store.Record{Name: "rc", Digest: piece.Name{1}}
	must.Do(l.Take(used))
	l.Unknow("rc")
	if _, err := l.Recall("rc"); err == nil {
		t.Error("it would attach the name from memory")
	}
	if l.Take(store.Record{Name: "rc", Digest: piece.Name{2}}) == nil {
		t.Error("it took other bytes under the name")
	}
	must.Pass(t, l.Take(used))
}
