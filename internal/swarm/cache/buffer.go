package cache

import (
	"bytes"

	"swarmboot/internal/image/piece"
)

const (
	bufferLimit = 32 << 20 // Config.Buffer's default: a quarter of a second at 1 Gb/s
	heldCost    = 256      // bookkeeping charged to each piece in memory
)

// held is a piece in memory. Cache.mu guards it, but the writer reads the bytes of those that it has taken without.
type held struct {
	name   piece.Name
	stored []byte
	cost   int64 // what its fifo was charged
	worth  Worth
	given  bool // stored is the cache's alone: it is copied out under the lock, and recycled once written
	lot    *lot // where stored is, once it is parked; implies given
}

// bytes returns bytes that stay valid after c.mu is released, perhaps in buf.
func (h *held) bytes(buf []byte) []byte {
	if h.given {
		return append(buf[:0], h.stored...)
	}
	return h.stored
}

// release ends the use of h.stored. It needs c.mu.
func (h *held) release() {
	switch {
	case h.lot != nil:
		h.lot.leave()
	case h.given:
		piece.Recycle(h.stored)
	}
}

// fifo is a queue of pieces in memory. A piece is in at most one.
type fifo struct {
	pieces []*held
	bytes  int64
}

func (q *fifo) push(h *held) {
	q.pieces = append(q.pieces, h)
	if h.cost == 0 {
		h.cost = int64(cap(h.stored)) + heldCost
	}
	q.bytes += h.cost
}

func (q *fifo) pop() *held {
	h := q.pieces[0]
	q.pieces[0], q.pieces = nil, q.pieces[1:]
	q.bytes -= h.cost
	return h
}

// recent keeps shared slices of pieces that are on disk, until newer ones push them out.
type recent struct {
	pieces map[uint64]*held // by Name.Key
	queues [2]fifo          // lesser pieces, then this host's share
	limits [2]int64
}

// newRecent favours the host's share, for which peers ask again and again.
func newRecent(buffer int64) recent {
	return recent{pieces: map[uint64]*held{}, limits: [2]int64{buffer / 8, buffer / 2}}
}

func (r *recent) add(h *held) {
	r.pieces[h.name.Key()] = h
	class := h.worth / Share
	q := &r.queues[class]
	q.push(h)
	for q.bytes > r.limits[class] {
		oldest := q.pop()
		if key := oldest.name.Key(); r.pieces[key] == oldest {
			delete(r.pieces, key)
		}
	}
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
	if cap(stored) > 2*len(stored) { // a small piece in a link's buffer would crowd out many others
		roomy := stored
		stored = bytes.Clone(roomy)
		if given {
			piece.Recycle(roomy)
		}
	}
	worth, key := min(worth, Share), name.Key()
	c.mu.Lock()
	defer c.mu.Unlock()
	if h := c.unwritten[key]; h != nil {
		h.worth = max(h.worth, worth)
		return
	}
	if e, _ := c.onDisk(name); e != nil && int(e.size) != len(stored) {
		c.remove(e, &c.stats.Damaged)
	} else if e != nil {
		e.worth, e.used = max(e.worth, worth), tickOf(c.clock)
		if c.recent.pieces[key] == nil { // perhaps fetched again because the disk is slow
			c.recent.add(&held{name: name, stored: stored, worth: e.worth})
		}
		return
	}
	if _, taken := c.index[key]; taken || c.closed {
		return
	}
	h := &held{name: name, stored: stored, worth: worth, given: given}
	c.unwritten[key] = h
	c.buffer.push(h)
	c.trimBuffer()
	c.queued.raise()
	if c.backlog() >= writeBatch {
		c.hurry.raise()
	}
}

// inMemory returns a piece that needs no disk, or nil. It needs c.mu.
func (c *Cache) inMemory(name piece.Name) *held {
	h := c.unwritten[name.Key()]
	if h == nil {
		h = c.recent.pieces[name.Key()]
	}
	if h == nil || h.name != name || c.closed {
		return nil
	}
	return h
}

// wanted reports whether a piece from the buffer is still to be written. It needs c.mu.
func (c *Cache) wanted(h *held) bool { return c.unwritten[h.name.Key()] == h }

// abandon forgets an unwritten piece, and counts that in reason. It needs c.mu.
func (c *Cache) abandon(h *held, reason *int64) {
	if c.wanted(h) {
		delete(c.unwritten, h.name.Key())
		*reason++
	}
}

// trimBuffer needs c.mu.
func (c *Cache) trimBuffer() {
	for c.backlog() > c.config.Buffer {
		oldest := c.buffer.pop()
		c.abandon(oldest, &c.stats.Dropped)
		oldest.release()
	}
}
