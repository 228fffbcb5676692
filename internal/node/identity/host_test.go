package identity

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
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

func TestAHostThatCannotReadItsFileKeepsItsID(t *testing.T) {
	disk := crashfs.New(1)
	id := hostOn(disk, "h:1").State().ID
	failing(disk, crashfs.Read, syscall.EIO)
	l := hostOn(disk, "h:1")
	if l.ReadyToSpeak() == nil || l.ReadyToAttach() == nil {
		t.Error("it would act without its identity")
	}
	failing(disk, crashfs.Read, nil)
	must.Do(l.ReadyToAttach())
	if now := l.Statement().ID; now != id {
		t.Errorf("host %s has become %s", id, now)
	}
}

func TestRunsThatCannotSaveTheFileAreNotTakenForCopies(t *testing.T) {
	f, disk := newFarm(t), crashfs.New(1)
	for run, full := range []bool{false, true, true, false, true, false} {
		failing(disk, crashfs.Write, map[bool]error{true: syscall.ENOSPC}[full])
		l := hostOn(disk, "h:1", piece.Name{byte(1 + run)})
		must.Do(l.ReadyToSpeak())
		if attaches := l.ReadyToAttach() == nil; attaches == full {
			t.Errorf("run %d may attach: %v", run, attaches)
		}
		id := l.State().ID
		for range 3 {
			must.Do(f.call(l))
			l.Pass(f.Host(id).Version)
		}
		if host := f.Host(id); host.Forked || host.Uses[0] != (piece.Name{byte(1 + run)}) {
			t.Fatalf("after run %d the origin has %+v", run, host)
		}
	}
}

func TestAHostSpeaksOnlyUnderAnIDThatItWillKeep(t *testing.T) {
	disk := crashfs.New(1)
	failing(disk, crashfs.Write, syscall.ENOSPC)
	if hostOn(disk, "h:1").ReadyToSpeak() == nil {
		t.Error("a restart would leave the origins waiting for this ID")
	}
}

func TestAHostKeepsTheImagesUsedLast(t *testing.T) {
	l := hostOn(crashfs.New(1), "h:1")
	for i := range maxKnown + 10 {
		must.Do(l.Take(store.Record{Name: fmt.Sprint("build", i), Digest: piece.Name{2}}))
		if i%100 == 0 {
			must.Do(l.Take(store.Record{Name: "base", Digest: piece.Name{1}}))
		}
	}
	if _, err := l.Recall("base"); err != nil || len(l.State().Known) != maxKnown {
		t.Errorf("it knows %d images (%v)", len(l.State().Known), err)
	}
}

func TestAHostThatTakesANewIDKeepsItsNamesToTheirBytes(t *testing.T) {
	l := hostOn(crashfs.New(1), "h:1")
	must.Do(l.Take(store.Record{Name: "rc", Digest: piece.Name{1}}))
	l.Renew(l.State().ID)
	if _, err := l.Recall("rc"); err == nil {
		t.Error("it would attach an image that no origin spares for this ID")
	}
	if l.Take(store.Record{Name: "rc", Digest: piece.Name{2}}) == nil {
		t.Error("it took other bytes under the name")
	}
}

func TestANameThatNoOriginHasKeepsItsBytesOnAHostThatUsedIt(t *testing.T) {
	l, used := hostOn(crashfs.New(1), "h:1"), store.Record{Name: "rc", Digest: piece.Name{1}}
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

func TestAHostKeepsTheLatestReceiptOfItsFarm(t *testing.T) {
	l := hostOn(crashfs.New(1), "h:1")
	receipt := func(farm catalog.FarmID, pardons, number uint64) catalog.Receipt {
		return catalog.Receipt{Farm: farm, Pardons: pardons, Point: catalog.Point{Number: number, ID: "id"}}
	}
	for _, step := range []struct{ heard, kept catalog.Receipt }{
		{receipt("a", 0, 5), receipt("a", 0, 5)},
		{receipt("a", 0, 4), receipt("a", 0, 5)}, // from an origin that lags, or has been rolled back
		{catalog.Receipt{}, receipt("a", 0, 5)},
		{receipt("a", 1, 2), receipt("a", 1, 2)},
		{receipt("a", 0, 9), receipt("a", 1, 2)},
	} {
		must.Do(l.Keep(step.heard))
		if kept := l.Statement().Receipt; kept != step.kept {
			t.Errorf("after %+v it keeps %+v", step.heard, kept)
		}
	}
	if err := l.Keep(receipt("b", 0, 1)); !errors.Is(err, catalog.ErrOtherFarm) {
		t.Errorf("another farm's receipt gave %v", err)
	}
	l.Refuse([]string{"rc"})
	l.Welcome(receipt("b", 0, 1))
	if state := l.State(); state.Receipt != receipt("b", 0, 1) || len(state.Removed) > 0 {
		t.Errorf("in its new farm it has %+v", state)
	}
}
