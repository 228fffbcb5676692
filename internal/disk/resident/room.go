package resident

import (
	"time"

	"swarmboot/internal/image/piece"
)

// Apart from what probation frees, the set grows to its limit, and then reuses what was used least recently.
const (
	// staleAfter is how long a shelf is safe from pieces that no guest is about to read. It outlasts a boot.
	staleAfter = time.Minute
	// A set thrashes if it reuses a shelf within thrashTime of its last use. Most of what it decoded ahead of guests would then be gone
	// before they came. See journal/little-memory.md.
	thrashTime = time.Second
	// tendEvery is how soon a set that nobody uses follows a lower limit.
	tendEvery = time.Second
	// The limit is asked for again after this many shelves, since the heap may be growing as fast.
	shelvesPerCheck = 8
)

// mayDecode reports whether a piece of that urgency is worth decoding now. It needs s.mu.
func (s *Set) mayDecode(size int, urgency piece.Urgency, now time.Duration) bool {
	if urgency <= piece.Soon {
		return urgency == piece.Demand || now-s.lastThrashed > thrashTime
	} else if s.arena.mayGrow() || s.arena.fits(size, kept) && !s.crowded(now) {
		return true
	}
	oldest := s.arena.oldest()
	return oldest != nil && now-oldest.used > staleAfter
}

// crowded reports whether pieces in use have lately been pushed out. It needs s.mu.
func (s *Set) crowded(now time.Duration) bool { return now-s.lastCrowded <= staleAfter }

// startShelf reports false if there is no memory to be had. It needs s.mu.
func (s *Set) startShelf(t tenure, now time.Duration) bool {
	var victim *shelf
	if t == onProbation {
		victim = s.arena.spent(max(1, s.guests.Load()), now)
	}
	if victim == nil && !s.arena.mayGrow() {
		victim = s.arena.oldest()
		if victim == nil {
			return false
		}
		if now-victim.used <= staleAfter {
			s.lastCrowded = now
		}
		if now-victim.used <= thrashTime {
			s.lastThrashed = now
		}
	}
	var bytes []byte
	if victim != nil {
		s.evict(victim)
		if !victim.givenAway || s.arena.pool.Renew(victim.bytes) {
			bytes = victim.bytes
		}
	}
	if bytes == nil {
		bytes = s.arena.pool.Take()
	}
	if bytes == nil {
		return false
	}
	s.arena.start(bytes, t)
	s.unchecked.Add(1)
	return true
}

// evict forgets a shelf that is not pinned. It needs s.mu.
func (s *Set) evict(victim *shelf) {
	for _, e := range victim.entries {
		delete(s.pieces, e.name.Key())
	}
	s.arena.remove(victim)
}

// tend follows the limit, and has the loaders look again at what they left.
func (s *Set) tend() {
	ticker := time.NewTicker(tendEvery)
	defer ticker.Stop()
	for {
		select {
		case <-s.stop:
			return
		case <-ticker.C:
		}
		if stats := s.Stats(); stats.Bytes > 0 || stats.Limit < s.config.Max {
			s.HeedLimit()
		}
		s.wakeLoader()
	}
}

// HeedLimit asks Config.Limit now, and shrinks the set to fit.
func (s *Set) HeedLimit() {
	s.unchecked.Store(0)
	if s.config.Limit != nil {
		s.shrink(min(s.config.Limit(s.Stats().Bytes), s.config.Max))
	}
}

// shrink sets the limit, and gives back what is over it and not pinned.
func (s *Set) shrink(limit int64) {
	s.mu.Lock()
	if !s.closed {
		s.arena.limit = limit
	}
	s.mu.Unlock()
	for s.dropSurplus() { // guests get the lock between shelves
	}
}

func (s *Set) dropSurplus() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.arena.held() <= s.arena.limit {
		return false
	}
	victim := s.arena.oldest()
	if victim == nil {
		return false
	}
	s.evict(victim)
	if victim.givenAway {
		s.arena.pool.Discard(victim.bytes)
	} else {
		s.arena.pool.Put(victim.bytes)
	}
	return true
}
