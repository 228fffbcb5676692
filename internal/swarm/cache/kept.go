package cache

import (
	"errors"
	"fmt"
	"time"

	"swarmboot/internal/image/piece"
)

// stuckAfter is far longer than a working disk takes over one write, or than it takes to evict for one.
const stuckAfter = 10 * time.Second

var errHung = errors.New("the disk does not answer")

// progress is the last time that Fault found the disk at work, or with nothing to do.
type progress struct {
	clock uint64
	at    time.Time
}

// Kept reports whether the cache lists a piece, and whether that would outlast a power loss.
func (c *Cache) Kept(name piece.Name) (listed, durable bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e, _ := c.onDisk(name); e != nil {
		return true, e.durable
	}
	return c.inMemory(name) != nil, false
}

// Renew reports whether the cache lists a piece, and keeps it as if it had just been read.
func (c *Cache) Renew(name piece.Name) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, _ := c.onDisk(name)
	if e != nil {
		e.used = tickOf(c.clock)
	}
	return e != nil || c.inMemory(name) != nil
}

// Room is the most that the cache can hold now: its limit, or less if its disk or its index has less to give.
// It first forgets deleted files, since whoever asks is about to count what the cache holds.
func (c *Cache) Room() int64 {
	c.forgetDeleted()
	limit := c.listable()
	free, size, err := c.space()
	if err != nil {
		return limit
	}
	return max(0, min(limit, c.Stats().Bytes+free-reserveOf(size)))
}

// listable is how many bytes MaxPieces come to, if they are like the pieces on disk, up to the limit.
func (c *Cache) listable() int64 {
	const enough = 1000 // to judge by
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.index) < enough {
		return c.config.Limit
	}
	return int64(min(float64(c.stats.Bytes)/float64(len(c.index))*float64(c.config.MaxPieces), float64(c.config.Limit)))
}

// Fault tells a caller who has asked again and again since some time that the disk has refused or held up all work for a while.
// The time before that does not count, since nobody may have watched the disk then.
func (c *Cache) Fault(since time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	why := c.refusal
	if why == nil && (c.writing > 0 || c.overdue > 0) {
		why = errHung
	}
	if why == nil || c.progress.clock != c.clock || c.progress.at.IsZero() {
		c.progress = progress{c.clock, time.Now()}
	}
	if min(time.Since(c.progress.at), time.Since(since)) < stuckAfter {
		return nil
	}
	return fmt.Errorf("the cache in %s cannot be written: %w", c.config.Dir, why)
}
