package cache

import "time"

// signal wakes one goroutine. Raising it twice is the same as once.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// await reports whether event came within timeout.
func await(event <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-event:
		return true
	case <-time.After(timeout):
		return false
	}
}

// next waits for s, and reports false if the cache closes instead.
func (c *Cache) next(s signal) bool {
	select {
	case <-s:
		return true
	case <-c.stop:
		return false
	}
}
