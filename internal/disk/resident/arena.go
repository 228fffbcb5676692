package resident

import (
	"slices"
	"sync/atomic"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/slab"
)

const (
	cacheLine = 64
	// leastRoom bounds the pieces in a shelf, and so the memory that their entries take.
	leastRoom = piece.BlockSize
)

// shelf is a slab with pieces in it, back to back. It is evicted whole.
type shelf struct {
	bytes   []byte
	pins    atomic.Int32 // rises only under Set.mu
	used    time.Duration
	entries []*entry
	// givenAway says that a socket may still hold some of its pages, so they must not be written again.
	givenAway bool
}

// arena is the set's memory. Set.mu guards it.
type arena struct {
	pool    *slab.Pool
	shelves []*shelf
	current *shelf // is being filled; may be nil
	filled  int
	limit   int64
}

func (a *arena) held() int64 { return int64(len(a.shelves)) * slab.Size }

func room(size int) int {
	return (max(size, leastRoom) + piece.Slack + cacheLine - 1) &^ (cacheLine - 1)
}

func (a *arena) fits(size int) bool { return a.current != nil && a.filled+room(size) <= slab.Size }

func (a *arena) mayGrow() bool { return a.held()+slab.Size <= a.limit }

// oldest returns the least recently used shelf that is not pinned, or nil.
func (a *arena) oldest() (oldest *shelf) {
	for _, s := range a.shelves {
		if (oldest == nil || s.used < oldest.used) && s.pins.Load() == 0 {
			oldest = s
		}
	}
	return oldest
}

// start makes a slab the current shelf.
func (a *arena) start(bytes []byte) {
	a.current, a.filled = &shelf{bytes: bytes}, 0
	a.shelves = append(a.shelves, a.current)
}

// add gives an entry its place, which must fit, and pins it.
func (a *arena) add(e *entry, size int, now time.Duration) {
	s := a.current
	e.shelf, e.plain = s, s.bytes[a.filled:][:size:size+piece.Slack]
	s.pins.Add(1)
	s.used, s.entries = now, append(s.entries, e)
	a.filled += room(size)
}

// remove returns a shelf's slab, or nil if that may not be written again.
func (a *arena) remove(s *shelf) []byte {
	a.shelves = slices.DeleteFunc(a.shelves, func(other *shelf) bool { return other == s })
	if a.current == s {
		a.current = nil
	}
	if s.givenAway {
		a.pool.Discard(s.bytes)
		return nil
	}
	return s.bytes
}
