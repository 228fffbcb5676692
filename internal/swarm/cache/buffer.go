package cache

import "swarmboot/internal/image/piece"

const (
	bufferLimit = 32 << 20 // bytes waiting for the disk
	heldCost    = 256      // bookkeeping charged to each piece in memory
)

// recentLimits bounds Cache.recent. Peers ask for a host's share again and again.
var recentLimits = [2]int64{4 << 20, 16 << 20}

// fifo is a queue of entries whose bytes are in memory. An entry is in at most one.
type fifo struct {
	entries []*entry
	bytes   int64
}

func (q *fifo) push(e *entry) {
	q.entries = append(q.entries, e)
	q.bytes += int64(e.size) + heldCost
}

func (q *fifo) pop() *entry {
	e := q.entries[0]
	q.entries[0], q.entries = nil, q.entries[1:]
	q.bytes -= int64(e.size) + heldCost
	return e
}

// Put adds stored bytes that hash to name, or raises the worth of a piece already held.
// It never waits for the disk, and the piece is readable at once. The cache keeps the slice,
// so nobody may change it. When the write buffer is full, its oldest pieces are dropped.
func (c *Cache) Put(name piece.Name, stored []byte, worth Worth) { c.put(name, stored, worth, false) }

// Give is Put for a slice that nobody else holds, so that its memory can be used again.
func (c *Cache) Give(name piece.Name, stored []byte, worth Worth) { c.put(name, stored, worth, true) }

func (c *Cache) put(name piece.Name, stored []byte, worth Worth, given bool) {
	if len(stored) == 0 || len(stored) > piece.MaxStored {
		return
	}
	worth = min(worth, Share)
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.find(name); e != nil && int(e.size) != len(stored) {
		c.remove(e, &c.stats.Damaged)
	} else if e != nil {
		e.worth, e.used = max(e.worth, worth), c.clock
		if e.held == nil { // perhaps fetched again because the disk is slow
			e.held = &stored
			c.keepRecent(e)
		}
		return
	}
	if c.closed || c.entries[name.Key()] != nil {
		return
	}
	e := &entry{name: name, held: &stored, used: c.clock, size: uint32(len(stored)), worth: worth, given: given}
	c.entries[name.Key()] = e
	c.buffer.push(e)
	c.trimBuffer()
	c.queued.raise()
	if c.backlog() >= writeBatch {
		c.hurry.raise()
	}
}

// trimBuffer needs c.mu.
func (c *Cache) trimBuffer() {
	for c.backlog() > bufferLimit {
		c.remove(c.buffer.pop(), &c.stats.Dropped)
	}
}

// keepRecent leaves a written piece in memory until newer ones push it out, unless it was given.
// It needs c.mu.
func (c *Cache) keepRecent(e *entry) {
	if e.given {
		piece.Recycle(*e.held)
		e.held, e.given = nil, false
		return
	}
	class := e.worth / Share
	q := &c.recent[class]
	for q.push(e); q.bytes > recentLimits[class]; {
		q.pop().held = nil
	}
}

// heldBytes returns bytes that stay valid after c.mu is released, perhaps in buf, or nil.
func (e *entry) heldBytes(buf []byte) []byte {
	switch {
	case e.held == nil:
		return nil
	case e.given:
		return append(buf[:0], *e.held...)
	default:
		return *e.held
	}
}
