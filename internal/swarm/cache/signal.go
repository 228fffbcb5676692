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

// await reports whether event came within patience.
func await(event <-chan struct{}, patience time.Duration) bool {
	select {
	case <-event:
		return true
	case <-time.After(patience):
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
