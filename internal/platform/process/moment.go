package process

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Tick is the unit in which Linux gives a process's start.
const Tick = 10 * time.Millisecond

// Moment is a time that can be compared with a process's start, however the wall clock is set.
type Moment struct {
	Boot  string `json:"boot"`
	Ticks uint64 `json:"ticks"`
}

// Now returns the present moment.
func Now() Moment {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) // every kernel has this clock
	return Moment{Boot(), uint64((time.Duration(uptime.Nano()) - clockOffset()) / Tick)}
}

// StartedAfter reports whether the process is known to have started after m. It is false if that was in the same tick, or if /proc hides it.
func (id ID) StartedAfter(m Moment) bool { return !agree(id.Boot, m.Boot) || id.Start > m.Ticks }

// clockOffset is what this process's time namespace adds to the time since the boot, and so to every start that /proc shows it.
var clockOffset = sync.OnceValue(func() time.Duration {
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // a kernel without that file has no such namespaces
	_, boottime, _ := strings.Cut(string(offsets), "boottime")
	var seconds, nanoseconds time.Duration
	_, _ = fmt.Sscan(boottime, &seconds, &nanoseconds)
	return seconds*time.Second + nanoseconds
})

// onHostsClock takes that offset off a process's start. One that is no whole number of ticks hides the start.
func onHostsClock(start uint64) uint64 {
	if start == 0 || clockOffset()%Tick != 0 {
		return 0
	}
	return start - uint64(clockOffset()/Tick)
}
