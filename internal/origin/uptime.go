package origin

import (
	"errors"
	"sync"
	"time"

	"swarmboot/internal/origin/raftlog"
	"swarmboot/internal/platform/retry"
)

const (
	beatPeriod = 500 * time.Millisecond
	// longestBeat is the most that counts of the time between two beats. The process was not running for the rest.
	longestBeat = 3 * beatPeriod
)

// uptime is the catalogue's clock. It runs only while hosts could be heard here, so that no silence and no grace counts a pause,
// a cut from the other members, or a time in which only witnesses ran.
type uptime struct {
	mu      sync.Mutex
	counted time.Time // at the last beat
	beaten  time.Time // zero unless the time since counts
}

func (u *uptime) now() time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.read()
}

func (u *uptime) read() time.Time {
	if u.beaten.IsZero() {
		return u.counted
	}
	return u.counted.Add(min(time.Since(u.beaten), longestBeat))
}

// beat says whether the time until the next beat counts.
func (u *uptime) beat(counts bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.counted, u.beaten = u.read(), time.Time{}
	if counts {
		u.beaten = time.Now()
	}
}

func (o *Origin) countUptime() {
	for running := true; running; running = retry.Sleep(o.ctx, beatPeriod) {
		status := o.farm.Status()
		o.uptime.beat(status.Awake && !errors.Is(status.Problem, raftlog.ErrNoMajority))
	}
}
