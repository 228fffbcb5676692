package awake

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// turn is the shortest that the kernel grants, and about what one request takes.
const turn = 100 * time.Microsecond

// ShortTurns asks the kernel to run this process in short turns. It gets no more time than before, but a thread that wakes goes ahead
// of tasks with long turns instead of waiting for theirs to end. It needs no privilege, and Linux ignores it before 6.12.
func ShortTurns() {
	// A new thread inherits the setting from its maker, so this is done once a listing shows no thread that is new.
	asked := map[int]bool{}
	for before := -1; before < len(asked); {
		before = len(asked)
		threads, _ := os.ReadDir("/proc/self/task") // a tuning that the node works without
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			asked[id] = true
			if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
				attr.Runtime = uint64(turn)
				_ = unix.SchedSetAttr(id, attr, 0)
			}
		}
	}
}
