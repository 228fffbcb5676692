package overlay

import (
	"errors"
	"testing"

	"swarmboot/internal/platform/vfs"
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

func TestACrashThatWouldGoUnnoticedLosesNoAcknowledgedWrite(t *testing.T) {
	disk, h := created(t, 1), newHistory(blankDisk())
	d := stepwise(opened(t, blindFS{disk}, tiny))
	defer d.Close()
	for seed := range uint64(40) {
		must.Pass(t, h.run(d, seed, 1))
		after := opened(t, blindFS{disk.CrashAlone()}, inUse(tiny))
		expectContents(t, after, h.latest())
		must.Pass(t, after.Close())
	}
}
