package tune

import (
	"fmt"
	"os"
	"time"
)

const (
	pressureFile     = "/proc/pressure/cpu"
	pressureInterval = 40 * time.Millisecond
	busyShare        = 0.3 // of the time in which some task waits
)

// Pressure tells whether this machine's tasks are queueing for its processors.
// The zero value is ready. It is not safe for concurrent use.
type Pressure struct {
	checked time.Time
	stalled time.Duration
	busy    bool
}

// Busy is false on a kernel that does not keep the figure.
func (p *Pressure) Busy() bool {
	since := time.Since(p.checked)
	if since < pressureInterval {
		return p.busy
	}
	var average float64
	var micros time.Duration
	text, _ := os.ReadFile(pressureFile)
	_, _ = fmt.Sscanf(string(text), "some avg10=%f avg60=%f avg300=%f total=%d", &average, &average, &average, &micros)
	stalled := micros * time.Microsecond
	p.busy = float64(stalled-p.stalled) > busyShare*float64(since)
	p.checked, p.stalled = time.Now(), stalled
	return p.busy
}
