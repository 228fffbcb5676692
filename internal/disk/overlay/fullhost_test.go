package overlay

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// fillUp has those kinds of operation fail for lack of room, unless they draw on the reserve of the policy that it returns.
func fillUp(disk *crashfs.FS, p policy, kinds ...crashfs.Kind) policy {
	var drawing atomic.Bool
	disk.SetHook(func(op crashfs.Op) error {
		for _, kind := range kinds {
			if op.Kind == kind && !drawing.Load() {
				return syscall.ENOSPC
			}
		}
		return nil
	})
	p.reserve = func(operation func() error) error {
		drawing.Store(true)
		defer drawing.Store(false)
		return operation()
	}
	return p
}

// copyOnWrite is what fails on a full file system that never writes in place.
var copyOnWrite = []crashfs.Kind{crashfs.Write, crashfs.Truncate, crashfs.Create}

// roomy has no maintenance to do.
var roomy = policy{segmentSize: 8 << 10, recordSize: 4 << 10, slack: 1 << 30, pageExtents: pageExtents}

// killedUnflushed returns an overlay of several segments, none of them flushed, and its contents.
func killedUnflushed(t *testing.T, neverSynced bool) (*crashfs.FS, []byte) {
	disk := created(t, 1)
	d := opened(t, map[bool]vfs.FS{false: disk, true: withoutSyncs{disk}}[neverSynced], roomy)
	must.Pass(t, d.WriteAt(noise(1, 24<<10), 0))
	want := contents(t, d)
	return restart(d, disk, true), want
}

func openDurably(disk vfs.FS, p policy) error {
	d, err := open(disk, dir, image, diskSize, p)
	if err != nil {
		return err
	}
	return errors.Join(d.Resync(), d.Close())
}

func TestAFullHostOpensAndKeepsWhatItsDeviceHolds(t *testing.T) {
	for _, neverSynced := range []bool{false, true} {
		p := roomy
		disk, want := killedUnflushed(t, neverSynced)
		must.Pass(t, openDurably(disk, fillUp(disk, p, copyOnWrite...)))
		for range 10 {
			expectSectorsFrom(t, recovered(t, disk.Crash(), roomy), want)
		}
	}
}

func TestAFullHostDoesNotTakeMemoryForTheDevice(t *testing.T) {
	for _, neverSynced := range []bool{false, true} {
		p := roomy
		disk, want := killedUnflushed(t, neverSynced)
		disk.FailWriteBack()
		p.room = NewRoom(func() (free, size int64, err error) { return 0, 1 << 30, nil })
		for range 3 { // the first may have heard of the failure, and no other does
			if err := openDurably(disk, fillUp(disk, p, copyOnWrite...)); !vfs.NoRoom(err) {
				t.Fatalf("with records that are only in memory, and no room to write them: %v", err)
			}
		}
		disk.SetHook(nil)
		must.Pass(t, openDurably(disk, p))
		expectSectorsFrom(t, recovered(t, disk.Crash(), roomy), want)
	}
}

func TestRewritingDoesNotTakeAHostsLastRoom(t *testing.T) {
	disk, _ := killedUnflushed(t, false)
	p := roomy
	p.room = NewRoom(func() (free, size int64, err error) { return 0, 1 << 30, nil })
	disk.SetHook(func(op crashfs.Op) error {
		if op.Kind == crashfs.Write && op.Path != dir+"/"+markName {
			t.Errorf("%s is written again", op.Path)
		}
		return nil
	})
	must.Pass(t, openDurably(disk, p))
}

func TestAGuestCanTrimWhereNoFileCanBeMade(t *testing.T) {
	disk, want := killedUnflushed(t, false) // its last segment is full
	d := stepwise(opened(t, disk, fillUp(disk, roomy, crashfs.Create)))
	defer d.Close()
	before := disk.Used()
	must.Pass(t, d.Zero(0, 16<<10), d.Flush())
	d.maintaining.Lock()
	defer d.maintaining.Unlock()
	if _, err := d.makeRoom(); err != nil || disk.Used() > before-15<<10 {
		t.Errorf("the trim gave back %d bytes: %v", before-disk.Used(), err)
	}
	clear(want[:16<<10])
	expectSectorsFrom(t, recovered(t, disk.Crash(), roomy), want)
}
