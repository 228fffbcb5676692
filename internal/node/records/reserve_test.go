package records

import (
	"errors"
	"syscall"
	"testing"

	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestTheReserveMakesRoomAgainAndAgain(t *testing.T) {
	disk := crashfs.New(1)
	OpenReserve(disk, "/reserve").Refill()
	for range 2 {
		reserve := OpenReserve(disk, "/reserve")
		save := func() error { return SetDrained(disk, "/", true) }
		for range reserveParts {
			disk.SetCapacity(disk.Used()) // another program takes all that is free
			must.Pass(t, reserve.Do(save))
		}
		disk.SetCapacity(disk.Used())
		reserve.Refill()
		if err := reserve.Do(save); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("with no reserve left, got %v", err)
		}
		disk.SetCapacity(0)
		reserve.Refill()
	}
}
