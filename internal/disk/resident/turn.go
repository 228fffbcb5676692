package resident

import (
	"runtime"
	"time"

	"swarmboot/internal/image/piece"
)

// turnTimeout bounds what turns add to a read when the cache's disk is slow.
const turnTimeout = 250 * time.Millisecond

func newTurns() chan struct{} { return make(chan struct{}, max(16, runtime.NumCPU())) }

// InTurn calls decode, for a few callers at a time, if the cache has the piece.
// Hundreds of reads would otherwise each hold a piece's stored bytes while they wait for a processor.
func (s *Set) InTurn(name piece.Name, decode func()) {
	if s.config.Has == nil || !s.config.Has(name) {
		return
	}
	select {
	case s.turns <- struct{}{}:
		defer func() { <-s.turns }()
		decode()
	case <-time.After(turnTimeout):
	}
}
