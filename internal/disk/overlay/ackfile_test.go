package overlay

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func inUse(p policy) policy {
	p.inUse = true
	return p
}

func TestARemountExcusesLostWritesOnlyOnceTheGuestHasGone(t *testing.T) {
	disk, flushed := lostUnflushed(t)
	disk.Remount()
	if _, err := open(disk, dir, image, diskSize, inUse(tiny)); !errors.Is(err, errOutlived) {
		t.Fatalf("with the guest alive: %v", err)
	}
	expectSectorsFrom(t, recovered(t, disk.Crash(), inUse(tiny)), flushed)
	d := opened(t, disk, tiny)
	defer d.Close()
	expectSectorsFrom(t, recovered(t, disk.Kill(), inUse(tiny)), flushed) // for the next guest
}

func TestAClosedOverlayOutlastsARemountWithItsGuest(t *testing.T) {
	disk, h := created(t, 1), newHistory(blankDisk())
	d := stepwise(opened(t, disk, tiny))
	must.Pass(t, h.run(d, 1, 40), d.Close())
	disk.Remount()
	expectSectorsFrom(t, recovered(t, disk, inUse(tiny)), h.latest())
}

// blindFS cannot tell one mounting from the next.
type blindFS struct{ vfs.FS }

func (blindFS) Mounting(string) string    { return "" }
func (blindFS) HidesMounting(string) bool { return true }

// bootlessFS cannot tell one boot from the next.
type bootlessFS struct{ vfs.FS }

func (bootlessFS) Boot() string { return "" }

func TestACrashThatWouldGoUnnoticedLosesNoAcknowledgedWrite(t *testing.T) {
	for hidden, view := range map[string]func(vfs.FS) vfs.FS{
		"mounting": func(disk vfs.FS) vfs.FS { return blindFS{disk} },
		"boot":     func(disk vfs.FS) vfs.FS { return bootlessFS{disk} },
	} {
		t.Run(hidden, func(t *testing.T) {
			disk, h := created(t, 1), newHistory(blankDisk())
			d := stepwise(opened(t, view(disk), tiny))
			defer d.Close()
			for seed := range uint64(40) {
				must.Pass(t, h.run(d, seed, 1))
				after := opened(t, view(disk.CrashAlone()), inUse(tiny))
				expectContents(t, after, h.latest())
				must.Pass(t, after.Close())
			}
		})
	}
}

func TestAWriteWithNoRoomForItsAckFileIsFlushed(t *testing.T) {
	disk, h := created(t, 1), newHistory(blankDisk())
	disk.SetHook(func(op crashfs.Op) error {
		if op.Kind == crashfs.Create && strings.Contains(op.Path, "acknowledged") {
			return syscall.ENOSPC
		}
		return nil
	})
	d := stepwise(opened(t, disk, tiny))
	defer d.Close()
	for seed := range uint64(20) {
		must.Pass(t, h.run(d, seed, 1))
		expectContents(t, openedForGuest(t, disk.CrashAlone()), h.latest())
	}
}

func TestALiveGuestShowsThatAnAckFileIsOfThisBoot(t *testing.T) {
	disk, flushed := lostUnflushed(t)
	if _, err := open(bootlessFS{disk}, dir, image, diskSize, inUse(tiny)); !errors.Is(err, ErrDamaged) {
		t.Fatalf("with the guest alive: %v", err)
	}
	d := opened(t, bootlessFS{disk.Crash()}, tiny)
	defer d.Close()
	expectSectorsFrom(t, contents(t, d), flushed)
}

func TestAWriteThatAwaitsItsFlushIsNotClaimed(t *testing.T) {
	disk := created(t, 1)
	d := stepwise(opened(t, blindFS{disk}, tiny))
	defer d.Close()
	must.Pass(t, d.WriteAt(noise(1, chunkSize), 0))
	want := contents(t, d)
	must.Pass(t, d.write(noise(2, chunkSize), 0, byGuest))
	disk.FailWriteBack()
	disk.Evict()
	expectContents(t, openedForGuest(t, blindFS{disk.Kill()}), want)
}

func TestANodeThatComesToSeeItsMountingServesItsGuests(t *testing.T) {
	disk := created(t, 1)
	d := stepwise(opened(t, blindFS{disk}, tiny))
	defer d.Close()
	must.Pass(t, d.WriteAt(noise(1, chunkSize), 0))
	expectContents(t, openedForGuest(t, disk.Kill()), contents(t, d))
}

func openedForGuest(t *testing.T, disk vfs.FS) *Disk {
	d := opened(t, disk, inUse(tiny))
	t.Cleanup(func() { must.Pass(t, d.Close()) })
	return d
}
