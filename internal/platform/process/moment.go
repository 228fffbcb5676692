package process

import (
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
	return Moment{Boot(), uint64(time.Duration(uptime.Nano()) / Tick)}
}

// StartedAfter reports whether the process is known to have started after m. It is false if that was in the same tick, or if /proc hides it.
func (id ID) StartedAfter(m Moment) bool { return !agree(id.Boot, m.Boot) || id.Start > m.Ticks }
