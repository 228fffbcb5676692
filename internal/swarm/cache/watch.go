package cache

import (
	"maps"
	"math/big"
	"math/bits"
	"slices"

	"swarmboot/internal/image/piece"
)

// maxMissing bounds a watch's memory. Only a refetch of the whole set brings back more than that, and it makes a new watch.
const maxMissing = 1024

// Watch knows exactly whether a set of pieces is on the disk. It takes up to a bit for each piece of the cache.
type Watch struct {
	cache   *Cache
	mayMiss int
	// Guarded by Cache.mu.
	slots   map[uint32]*big.Int // by segment, a bit for each live entry of the set
	missing map[uint64]struct{} // the keys of the others
	sparers int
}

// Watch follows some pieces until the watch is closed.
func (c *Cache) Watch(refs []piece.Ref) *Watch { return c.watch(refs, maxMissing) }

// Spare is Watch.Spare for pieces that may be yet to come.
func (c *Cache) Spare(refs []piece.Ref) (release func()) {
	w := c.watch(refs, len(refs))
	w.Spare(true)
	return w.Close
}

func (c *Cache) watch(refs []piece.Ref, mayMiss int) *Watch {
	w := &Watch{cache: c, mayMiss: mayMiss, slots: map[uint32]*big.Int{}, missing: map[uint64]struct{}{}}
	c.mu.Lock()
	c.watches[w] = struct{}{}
	c.mu.Unlock()
	w.add(refs)
	return w
}

func (w *Watch) add(refs []piece.Ref) {
	c := w.cache
	for _, ref := range refs { // reads need the lock in between
		c.mu.Lock()
		if e, at := c.onDisk(ref.Name); e != nil {
			w.hold(at)
		} else {
			w.miss(ref.Name.Key())
		}
		c.mu.Unlock()
	}
}

// Change drops the pieces whose keys do not stay, and adds others. stays is called under the cache's lock.
func (w *Watch) Change(stays func(key uint64) bool, added []piece.Ref) {
	c := w.cache
	c.mu.Lock()
	segments := slices.Collect(maps.Keys(w.slots))
	c.mu.Unlock()
	for _, id := range segments { // reads need the lock in between
		c.mu.Lock()
		if set, s := w.slots[id], c.segments[id]; set != nil && s != nil {
			words := set.Bits()
			for i, word := range words {
				for rest := uint(word); rest != 0; rest &= rest - 1 {
					if bit := bits.TrailingZeros(rest); !stays(s.entries[i*bits.UintSize+bit].name.Key()) {
						words[i] &^= 1 << bit
					}
				}
			}
			if set.SetBits(words).Sign() == 0 {
				delete(w.slots, id)
			}
		}
		c.mu.Unlock()
	}
	c.mu.Lock()
	maps.DeleteFunc(w.missing, func(key uint64, _ struct{}) bool { return !stays(key) })
	c.mu.Unlock()
	w.add(added)
}

// Whole reports whether all of the pieces are on the disk. It is false for good once too many were missing.
func (w *Watch) Whole() bool {
	w.cache.mu.Lock()
	defer w.cache.mu.Unlock()
	return w.slots != nil && len(w.missing) == 0
}

// Spare has the segments with any of the pieces evicted after all others, until each call that turned it on is undone.
func (w *Watch) Spare(on bool) {
	w.cache.mu.Lock()
	defer w.cache.mu.Unlock()
	if on {
		w.sparers++
	} else {
		w.sparers--
	}
}

// sparedPart is how much of a segment is to be spared. It needs c.mu.
func (c *Cache) sparedPart(s *segment) float64 {
	spared := 0
	for w := range c.watches {
		if set := w.slots[s.id]; w.sparers > 0 && set != nil {
			for _, word := range set.Bits() {
				spared += bits.OnesCount(uint(word))
			}
		}
	}
	return float64(spared) / float64(max(len(s.entries), 1))
}

// Close frees the watch.
func (w *Watch) Close() {
	w.cache.mu.Lock()
	defer w.cache.mu.Unlock()
	w.end()
}

func (w *Watch) end() {
	w.slots, w.missing = nil, nil
	delete(w.cache.watches, w)
}

func (w *Watch) hold(at place) {
	if w.slots == nil {
		return
	}
	if w.slots[at.segment] == nil {
		w.slots[at.segment] = new(big.Int)
	}
	set := w.slots[at.segment]
	set.SetBit(set, int(at.slot), 1)
}

func (w *Watch) miss(key uint64) {
	if _, known := w.missing[key]; w.slots == nil || len(w.missing) == w.mayMiss && !known {
		w.end()
		return
	}
	w.missing[key] = struct{}{}
}

// left tells the watches that an entry is no longer live. It needs c.mu.
func (c *Cache) left(key uint64, at place) {
	for w := range c.watches {
		if set := w.slots[at.segment]; set != nil && set.Bit(int(at.slot)) == 1 {
			if set.SetBit(set, int(at.slot), 0).Sign() == 0 {
				delete(w.slots, at.segment)
			}
			w.miss(key)
		}
	}
}

// entered tells the watches of a new entry. It needs c.mu.
func (c *Cache) entered(key uint64, at place) {
	for w := range c.watches {
		if _, missed := w.missing[key]; missed {
			delete(w.missing, key)
			w.hold(at)
		}
	}
}
