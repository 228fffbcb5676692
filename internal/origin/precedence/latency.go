package precedence

import (
	"sync"
	"time"
)

// latencyWeight is about how many reads the average covers.
const latencyWeight = 8

// latency follows how long some reads take. It is safe for concurrent use.
type latency struct {
	mu      sync.Mutex
	open    int
	stirred time.Time // when a read last ended, or began while none was open
	average time.Duration
}

func (l *latency) begin() time.Time {
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open == 0 {
		l.average, l.stirred = l.recent(), now
	}
	l.open++
	return now
}

func (l *latency) end(began time.Time) {
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open, l.stirred = l.open-1, now
	l.average += (now.Sub(began) - l.average) / latencyWeight
}

// recent forgets the average after a lull. It needs mu, and no open read.
func (l *latency) recent() time.Duration {
	if time.Since(l.stirred) > servingTime {
		return 0
	}
	return l.average
}

// delay is what reads have lately taken, or how long the open ones have gone without an answer.
func (l *latency) delay() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open == 0 {
		return l.recent()
	}
	return max(l.average, time.Since(l.stirred))
}
