package upload

import (
	"sync"

	"swarmboot/internal/image/piece"
)

// maxSeen names take 10 MB, and stand for several gigabytes of pieces.
const maxSeen = 1 << 18

// seen is the pieces that an upload has taken lately. One that is forgotten is offered again, and by then the origins mostly have it.
type seen struct {
	mu    sync.Mutex
	names map[[16]byte]struct{}
}

// add reports whether the name is new.
func (s *seen) add(name piece.Name) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := [16]byte(name[:])
	if _, known := s.names[key]; known {
		return false
	} else if s.names == nil || len(s.names) == maxSeen {
		s.names = map[[16]byte]struct{}{}
	}
	s.names[key] = struct{}{}
	return true
}
