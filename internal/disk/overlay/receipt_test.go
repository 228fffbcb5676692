package overlay

import (
	"errors"
	"testing"
)

func TestARemountExcusesLostWritesOnlyOnceTheGuestHasGone(t *testing.T) {
	disk, flushed := lostUnflushed(t)
	disk.Remount()
	inUse := tiny
	inUse.inUse = true
	if _, err := open(disk, dir, image, diskSize, inUse); !errors.Is(err, ErrDamaged) {
		t.Fatalf("with the guest alive: %v", err)
	}
	expectSectorsFrom(t, recovered(t, disk.Crash(), inUse), flushed)
	expectSectorsFrom(t, recovered(t, disk, tiny), flushed)
}
