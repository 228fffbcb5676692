package awake

import (
	"context"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// turn is the shortest that the kernel grants, and about what one request takes.
const turn = 100 * time.Microsecond

// ShortTurns asks the kernel to run this process in short turns. It gets no more time than before, but a thread that wakes goes ahead
// of tasks with long turns instead of waiting for theirs to end. It needs no privilege, and Linux ignores it before 6.12.
//
// While the process is starved it has the usual turns. The others in the queue then want short ones too, and all that
// is left is the cost of switching: a third more time with 25 nodes on a core. ShortTurns returns when ctx ends.
func ShortTurns(ctx context.Context, starved func() bool, changes <-chan struct{}) {
	for {
		if starved() {
			askForTurns(0)
		} else {
			askForTurns(turn)
		}
		select {
		case <-ctx.Done():
			return
		case <-changes:
		}
	}
}

// askForTurns takes 0 for the kernel's own length.
func askForTurns(length time.Duration) {
	// A new thread inherits the setting from its maker, so this is done once a listing shows no thread that is new.
	asked := map[int]bool{}
	for before := -1; before < len(asked); {
		before = len(asked)
		threads, _ := os.ReadDir("/proc/self/task") // a tuning that the node works without
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			asked[id] = true
			if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
				attr.Runtime = uint64(length)
				_ = unix.SchedSetAttr(id, attr, 0)
			}
		}
	}
}
