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
		{32 * gib, math.MaxInt64, 2 * gib},
		{512 * gib, math.MaxInt64, 4 * gib},
		{2 * gib, math.MaxInt64, 256 * mib},
		{512 * gib, gib, 512 * mib},
		{512 * gib, 200 * mib, Least},
	} {
		if got := defaultFor(c.machine, c.group); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestDecodedPiecesGetWhatIsLeft(t *testing.T) {
	for _, c := range []struct{ held, runtime, spare, want int64 }{
		{0, 100 * mib, 50 * gib, gib - 100*mib - program},
		{800 * mib, 600 * mib, 50 * gib, gib - 600*mib - program},
		{800 * mib, 100 * mib, -300 * mib, 500 * mib},
		{800 * mib, 100 * mib, -2 * gib, leastDecoded},
	} {
		if got := Budget(gib).decoded(c.held, c.runtime, c.spare); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
	if runtimeBytes() <= 0 || spareBytes() > 1<<50 {
		t.Errorf("the runtime has %d bytes, and the machine can spare %d", runtimeBytes(), spareBytes())
	}
}
