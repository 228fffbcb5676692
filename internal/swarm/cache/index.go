package cache

import (
	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/cache/quicksum"
)

// PieceCost is the most memory that a piece on disk takes: its entry, and a slot of a map that has just doubled.
const PieceCost = 104

// entry is a piece on disk. A cache may have millions, so it is small, and has no pointer for the collector to follow.
type entry struct {
	name   piece.Name
	sum    quicksum.Sum // valid if summed; made from bytes known to hash to name
	used   tick         // at the last Put or Get
	offset uint32
	size   uint32
	worth  Worth
	live   bool // the index leads here
	summed bool
	// durable implies live and summed.
	durable bool
}

// tick is Cache.clock, coarsely. It wraps around after 256 TiB, so only differences mean anything.
type tick uint32

// tickSize is about two pieces, so eviction loses nothing by it, and a tick fits 32 bits.
const tickSize = 64 << 10

func tickOf(clock uint64) tick { return tick(clock / tickSize) }

// place is where an entry is. It is never used for another.
type place struct{ segment, slot uint32 }

// found is a copy of an entry, for use without the lock.
type found struct {
	entry
	place
	in *segment
}

// at returns the live entry at a place, or nil. The pointer holds until c.mu is released.
func (c *Cache) at(p place) *entry {
	if s := c.segments[p.segment]; s != nil && s.entries[p.slot].live {
		return &s.entries[p.slot]
	}
	return nil
}

// onDisk returns a piece's entry and its place, or nil. It needs c.mu.
func (c *Cache) onDisk(name piece.Name) (*entry, place) {
	if p, ok := c.index[name.Key()]; ok && !c.closed {
		if e := c.at(p); e.name == name {
			return e, p
		}
	}
	return nil, place{}
}

// enter appends an entry to a segment, in place of any other with the same key. It needs c.mu.
func (c *Cache) enter(s *segment, e entry) {
	if old, ok := c.index[e.name.Key()]; ok {
		replaced := c.at(old)
		replaced.live, replaced.durable = false, false
		c.left(e.name.Key(), old)
	}
	e.live = true
	at := place{s.id, uint32(len(s.entries))}
	c.index[e.name.Key()] = at
	c.entered(e.name.Key(), at)
	s.entries = append(s.entries, e)
}

// remove forgets a live entry and any copy of its piece in memory, and counts that in reason. It needs c.mu.
func (c *Cache) remove(e *entry, reason *int64) {
	key := e.name.Key()
	c.left(key, c.index[key])
	delete(c.index, key)
	delete(c.recent.pieces, key)
	e.live, e.durable = false, false
	delete(c.news, e.name)
	*reason++
}
