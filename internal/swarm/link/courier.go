package link

import (
	"slices"
	"sync"
)

// Courier lets the goroutine that queues a message write it too, once it has let go of its own locks.
// Waking the link's writer would cost more than the write. A nil Courier leaves everything to the writers.
type Courier struct {
	mu   sync.Mutex // guards the rest
	open bool       // a round is under way
	due  []*exchange
}

// Collect starts a round, which Finish must end. Rounds must not overlap.
func (c *Courier) Collect() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.open = true
}

// Finish ends the round, and adds its links to one that must be delivered.
func (c *Courier) Finish(round *Round) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range c.due {
		if !slices.Contains(*round, e) {
			*round = append(*round, e)
		}
	}
	clear(c.due)
	c.open, c.due = false, c.due[:0]
}

// Round is the links that have something to write.
type Round []*exchange

// Deliver empties the round. It never waits for a socket or a disk, and must follow the release of the caller's locks.
func (r *Round) Deliver() {
	for _, e := range *r {
		e.writeNow()
	}
	clear(*r)
	*r = (*r)[:0]
}

// takes reports whether a round will write for e.
func (c *Courier) takes(e *exchange) bool {
	if c == nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open && (len(c.due) == 0 || c.due[len(c.due)-1] != e) {
		c.due = append(c.due, e)
	}
	return c.open
}
