package cache

import (
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/cache/quicksum"
)

const (
	readTimeout  = 200 * time.Millisecond // half of a read's deadline, so that a peer can still bring the piece in time
	timeoutTicks = 8                      // in which that time is counted
	hungAfter    = 10 * readTimeout       // a read that is overdue for this long is behind no mere queue of writes
	maxReaders   = 32                     // bounds the threads and buffers that a hung disk can hold
	// A wait for a processor is no fault of the disk. It counts as often as it does in the scheduler's timeout.
	starvedWeight = 16
)

// waiting is how long a reader waits for the device.
type waiting int

const (
	notAtAll waiting = iota
	briefly
	patiently
)

// Get returns a piece's checked bytes, in buf or in a shared slice that must not be changed.
// Damage is a miss, and so is a disk that takes 200 ms.
func (c *Cache) Get(name piece.Name, buf []byte) ([]byte, bool) { return c.get(name, buf, briefly) }

// Await is Get for a reader that is in no hurry. It outlasts a stall of the disk, and misses only once that has taken 2 s.
func (c *Cache) Await(name piece.Name, buf []byte) ([]byte, bool) { return c.get(name, buf, patiently) }

// TryGet is Get, but misses if the piece is not in the kernel's memory.
func (c *Cache) TryGet(name piece.Name, buf []byte) ([]byte, bool) { return c.get(name, buf, notAtAll) }

func (c *Cache) get(name piece.Name, buf []byte, wait waiting) ([]byte, bool) {
	c.mu.Lock()
	if e, _ := c.onDisk(name); e != nil {
		e.used = tickOf(c.clock)
	}
	if h := c.inMemory(name); h != nil {
		defer c.mu.Unlock()
		return h.bytes(buf), true
	}
	e, ok := c.find(name)
	c.mu.Unlock()
	if !ok {
		return nil, false
	}
	stored := c.readWithTimeout(e, wait)
	if stored == nil {
		return nil, false
	}
	buf = append(buf[:0], stored...)
	piece.Recycle(stored)
	if !c.check(e, buf) {
		return nil, false
	}
	return buf, true
}

// find needs c.mu.
func (c *Cache) find(name piece.Name) (found, bool) {
	e, p := c.onDisk(name)
	if e == nil {
		return found{}, false
	}
	return found{*e, p, c.segments[p.segment]}, true
}

// Recheck hashes every copy of a piece, and drops the piece if one is wrong. It may take 200 ms.
func (c *Cache) Recheck(name piece.Name) {
	var stored []byte
	c.mu.Lock()
	h := c.inMemory(name)
	if h != nil {
		stored = h.bytes(nil)
	}
	e, written := c.find(name)
	c.mu.Unlock()
	if h != nil && piece.Sum(stored) != name {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.abandon(h, &c.stats.Damaged)
		if e, _ := c.onDisk(name); e != nil {
			c.remove(e, &c.stats.Damaged)
		}
	} else if written {
		if stored := c.readWithTimeout(e, briefly); stored != nil {
			e.summed = false
			c.check(e, stored)
		}
	}
}

// check reports whether bytes from the disk are e's, and drops e if not.
// Without a checksum it takes the SHA-256, and gives e a checksum so that later checks are cheap.
func (c *Cache) check(e found, stored []byte) bool {
	switch {
	case e.summed && quicksum.Of(stored) == e.sum:
		return true
	case e.summed || piece.Sum(stored) != e.name:
		c.damaged(e.place)
		return false
	}
	sum := quicksum.Of(stored)
	c.mu.Lock()
	defer c.mu.Unlock()
	if live := c.at(e.place); live != nil {
		live.sum, live.summed = sum, true
	}
	return true
}

func (c *Cache) damaged(p place) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.at(p); e != nil {
		c.remove(e, &c.stats.Damaged)
	}
}

func (c *Cache) read(e found, wait bool) []byte {
	stored := piece.NewBuffer(int(e.size))
	if e.in.file.TryReadAt(stored, int64(e.offset)) {
		return stored
	}
	if wait {
		if n, _ := e.in.file.ReadAt(stored, int64(e.offset)); n == len(stored) {
			return stored
		}
		c.damaged(e.place)
	}
	piece.Recycle(stored)
	return nil
}

// readWithTimeout returns e's unchecked bytes, or nil if the disk fails or is too slow.
// The read has a goroutine and a buffer of its own, because it may finish long after the caller has left.
// That holds also if it is not to wait: the kernel may start to read ahead, and sleep on the device's queue.
func (c *Cache) readWithTimeout(e found, wait waiting) []byte {
	c.mu.Lock()
	answers := c.answers(wait)
	c.mu.Unlock()
	if !answers || wait == notAtAll && len(c.readers) == maxReaders {
		return nil
	}
	// A ticker drops the ticks that nobody was there to take, so a pause of the node counts as one, however long it was.
	tick, ticks, limit := time.NewTicker((readTimeout+starvedWeight*c.config.Starvation())/timeoutTicks), 0, timeoutTicks
	defer tick.Stop()
	if wait == patiently {
		limit *= int(hungAfter / readTimeout)
	}
	for admitted := false; !admitted; {
		select {
		case c.readers <- struct{}{}:
			admitted = true
		case <-tick.C:
			ticks++
			if ticks == limit {
				return nil
			}
		}
	}
	result := make(chan []byte, 1)
	overdue := false // guarded by c.mu
	go func() {
		stored := c.read(e, wait != notAtAll)
		<-c.readers
		c.mu.Lock()
		defer c.mu.Unlock()
		if overdue {
			c.overdue, c.stalledAt = c.overdue-1, time.Now()
		}
		result <- stored
	}()
	for ticks < limit {
		select {
		case stored := <-result:
			return stored
		case <-tick.C:
			ticks++
		}
		c.mu.Lock()
		if ticks >= timeoutTicks && !overdue && len(result) == 0 {
			overdue = true
			c.noteOverdue()
		}
		c.mu.Unlock()
	}
	if len(result) > 0 {
		return <-result
	}
	return nil
}

// noteOverdue needs c.mu.
func (c *Cache) noteOverdue() {
	if c.overdue == 0 {
		c.stalledAt = time.Now()
	}
	c.overdue++
	c.stats.SlowReads++
}

// answers reports whether the disk is worth that much waiting. It needs c.mu.
func (c *Cache) answers(wait waiting) bool {
	return c.overdue == 0 || wait == patiently && time.Since(c.stalledAt) < hungAfter
}
