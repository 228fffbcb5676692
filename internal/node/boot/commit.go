package boot

import (
	"sync/atomic"
	"time"
)

// commitTimeout is how long after its last read a commit that never ended still counts as the reader.
const commitTimeout = 5 * time.Second

// CommitReads tells a commit's reads from a guest's. They are scattered, and neither read-ahead nor a profile should follow them.
type CommitReads struct{ until atomic.Pointer[time.Time] }

// Extend has the next reads count as a commit's, until End or a pause of commitTimeout.
func (c *CommitReads) Extend() { c.until.Store(new(time.Now().Add(commitTimeout))) }

// End has reads count as a guest's again.
func (c *CommitReads) End() { c.until.Store(nil) }

func (c *CommitReads) reading() bool {
	until := c.until.Load()
	if until == nil {
		return false
	}
	if time.Now().After(*until) {
		c.until.CompareAndSwap(until, nil)
		return false
	}
	c.Extend()
	return true
}
