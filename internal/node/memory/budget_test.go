package memory

import (
	"math"
	"testing"
)

const mib, gib = 1 << 20, 1 << 30

func TestTheDefaultFollowsTheMachineAndTheCgroup(t *testing.T) {
	for _, c := range []struct {
		machine, group int64
		want           Budget
	}{
		{16 * gib, math.MaxInt64, 2 * gib},
		{48 * gib, math.MaxInt64, 6 * gib},
		{128 * gib, math.MaxInt64, 8*gib + 64*mib},
		{2048 * gib, math.MaxInt64, 8*gib + 64*mib},
		{gib, math.MaxInt64, 256 * mib},
		{512 * gib, gib, 512 * mib},
		{512 * gib, 200 * mib, Least},
	} {
		if got := defaultFor(c.machine, c.group); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestTheDefaultHoldsALargeHostsGuests(t *testing.T) {
	for machine, disks := range map[int64]int{32 * gib: 500, 96 * gib: MostDisks} {
		if got := defaultFor(machine, math.MaxInt64).Disks(); got < disks {
			t.Errorf("a machine of %d GiB can have %d disks, want %d", machine/gib, got, disks)
		}
	}
}
