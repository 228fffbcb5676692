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
		{512 * gib, math.MaxInt64, 4 * gib},
		{gib, math.MaxInt64, 256 * mib},
		{512 * gib, gib, 512 * mib},
		{512 * gib, 200 * mib, Least},
	} {
		if got := defaultFor(c.machine, c.group); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
