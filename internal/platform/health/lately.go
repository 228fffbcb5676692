package health

import (
	"sync"
	"time"
)

// Memory is how long a passing failure is reported.
const Memory = time.Minute

// Lately holds the last of some kind of failure, for a while.
type Lately struct {
	mu  sync.Mutex
	err error
	at  time.Time
}

// Note records a failure.
func (l *Lately) Note(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.err, l.at = err, time.Now()
}

// Err returns the last failure, unless it is older than Memory.
func (l *Lately) Err() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.at) >= Memory {
		return nil
	}
	return l.err
}
