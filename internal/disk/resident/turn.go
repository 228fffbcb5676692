package resident

import (
	"runtime"
	"time"

	"swarmboot/internal/image/piece"
)

// turnPatience bounds what turns add to a read when the cache's disk is slow.
const turnPatience = 250 * time.Millisecond

func newTurns() chan struct{} { return make(chan struct{}, max(16, 2*runtime.GOMAXPROCS(0))) }

// InCache reports whether the host's cache has a piece.
func (s *Set) InCache(name piece.Name) bool { return s.config.Has != nil && s.config.Has(name) }

// InTurn calls decode, for a few callers at a time, if the set is short of memory and the cache has the piece.
// Hundreds of reads would otherwise each hold a piece's stored bytes while they wait for a processor.
func (s *Set) InTurn(name piece.Name, decode func()) {
	now := s.now()
	s.mu.Lock()
	crowded := s.crowded(now)
	s.mu.Unlock()
	if !crowded || !s.InCache(name) {
		return
	}
	select {
	case s.turns <- struct{}{}:
		defer func() { <-s.turns }()
		decode()
	case <-time.After(turnPatience):
	}
}
