package cache

import (
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/cache/seal"
)

const (
	readPatience = 200 * time.Millisecond
	maxReaders   = 32 // bounds the threads and buffers that a hung disk can hold
)

// Get returns a piece's checked bytes, in buf or in a shared slice that must not be changed.
// Damage is a miss, and so is a disk that takes 200 ms.
func (c *Cache) Get(name piece.Name, buf []byte) ([]byte, bool) { return c.get(name, buf, true) }

// TryGet is Get, but misses rather than wait for the device.
func (c *Cache) TryGet(name piece.Name, buf []byte) ([]byte, bool) { return c.get(name, buf, false) }

func (c *Cache) get(name piece.Name, buf []byte, wait bool) ([]byte, bool) {
	c.mu.Lock()
	e := c.find(name)
	if e == nil {
		c.mu.Unlock()
		return nil, false
	}
	e.used = c.clock
	held, sealed := e.heldBytes(buf), e.sealed
	c.mu.Unlock()
	if held != nil {
		return held, true
	}
	buf = slices.Grow(buf[:0], int(e.size))[:e.size]
	if !e.segment.file.TryReadAt(buf, int64(e.offset)) {
		if !wait {
			return nil, false
		}
		if buf = c.readPatiently(e); buf == nil {
			return nil, false
		}
	}
	if !c.check(e, buf, sealed) {
		return nil, false
	}
	return buf, true
}

// Recheck hashes every copy of a piece, and drops the piece if one is wrong. It may take 200 ms.
func (c *Cache) Recheck(name piece.Name) {
	c.mu.Lock()
	e := c.find(name)
	if e == nil {
		c.mu.Unlock()
		return
	}
	held, written := e.heldBytes(nil), e.segment != nil
	c.mu.Unlock()
	if held != nil && piece.Sum(held) != name {
		c.damaged(e)
	} else if written {
		if stored := c.readPatiently(e); stored != nil {
			c.check(e, stored, false)
		}
	}
}

// check reports whether bytes from the disk are e's, and drops e if not.
// Without a seal it takes the SHA-256, and seals e so that later checks are cheap.
func (c *Cache) check(e *entry, stored []byte, sealed bool) bool {
	switch {
	case sealed && seal.Of(stored) == e.tag:
		return true
	case sealed || piece.Sum(stored) != e.name:
		c.damaged(e)
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !e.sealed {
		e.tag, e.sealed = seal.Of(stored), true
	}
	return true
}

func (c *Cache) damaged(e *entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.remove(e, &c.stats.Damaged)
}

// readPatiently returns e's unchecked bytes, or nil if the disk fails or is too slow.
// The read has a buffer of its own, because it may finish long after the caller has left.
func (c *Cache) readPatiently(e *entry) []byte {
	c.mu.Lock()
	stalled := c.overdue > 0
	c.mu.Unlock()
	if stalled {
		return nil
	}
	deadline := time.After(readPatience)
	select {
	case c.readers <- struct{}{}:
	case <-deadline:
		return nil
	}
	result := make(chan []byte, 1)
	abandoned := false // guarded by c.mu
	go func() {
		stored := make([]byte, e.size)
		if n, _ := e.segment.file.ReadAt(stored, int64(e.offset)); n < len(stored) {
			stored = nil
			c.damaged(e)
		}
		<-c.readers
		c.mu.Lock()
		defer c.mu.Unlock()
		if abandoned {
			c.overdue--
		}
		result <- stored
	}()
	select {
	case stored := <-result:
		return stored
	case <-deadline:
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(result) > 0 {
		return <-result
	}
	abandoned = true
	c.overdue++
	c.stats.SlowReads++
	return nil
}
