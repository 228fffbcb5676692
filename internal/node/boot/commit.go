package boot

import (
	"sync/atomic"
	"time"
)

// commitTimeout is how long after its last read a commit counts as over, if it never says so.
const commitTimeout = 5 * time.Second

// CommitReads tells whether a commit is reading the disk. A commit's reads are scattered, so they steer no prefetch and enter no profile.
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
