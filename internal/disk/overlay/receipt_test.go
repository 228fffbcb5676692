package overlay

import (
	"errors"
	"testing"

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
