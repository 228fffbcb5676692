package pressure

import (
	"strconv"
	"time"

	"github.com/prometheus/procfs"
)

// Delay measures for how long a lack of processors holds up another process.
type Delay struct {
	threads func() map[int]procfs.ProcSchedstat
	last    map[int]procfs.ProcSchedstat
	at      time.Time
}

// DelayOf follows a process that started no earlier than since. For a zero since, it follows any process from the first sample on.
func DelayOf(pid int, since time.Time) *Delay {
	return &Delay{threads: func() map[int]procfs.ProcSchedstat { return timesOf(threadsOf(strconv.Itoa(pid))) }, at: since}
}

// Sample returns the delay since the last sample. It is 0 once the process has ended, or if the kernel does not say.
//
// Threads that take turns wait one after another, and those that work side by side wait together. So their waits add up only until
// the threads fill the whole time, and beyond that each counts by its part of what they wanted.
func (d *Delay) Sample(now time.Time) time.Duration {
	threads := d.threads()
	ran, waited := growth(d.last, threads)
	period, first := now.Sub(d.at), d.at.IsZero()
	d.last, d.at = threads, now
	if first || waited <= 0 {
		return 0
	}
	return time.Duration(waited * min(1, float64(period)/(ran+waited)))
}
