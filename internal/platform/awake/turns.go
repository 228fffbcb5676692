package awake

import (
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/pressure"
)

// turn is the shortest that the kernel grants, and about what one request takes.
const turn = 100 * time.Microsecond

// FitTurns asks the kernel to run this process in short turns. It gets no more time than before, but a thread that wakes goes ahead
// of tasks with long turns instead of waiting for theirs to end. It needs no privilege, and Linux ignores it before 6.12.
//
// A starved process gets the usual turns. The others in the queue then want short ones too, and all that
// is left is the cost of switching: a third more time with 25 nodes on a core.
func FitTurns(starved bool) {
	length := turn
	if starved {
		length = 0 // the kernel's own
	}
	// A new thread inherits the setting from its maker, so this is done once a listing shows no thread that is new.
	asked := map[int]bool{}
	for before := -1; before < len(asked); {
		before = len(asked)
		for _, thread := range pressure.Threads() {
			asked[thread.PID] = true
			if attr, err := unix.SchedGetAttr(thread.PID, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
				attr.Runtime = uint64(length)
				_ = unix.SchedSetAttr(thread.PID, attr, 0) // a tuning that the node works without
			}
		}
	}
}
