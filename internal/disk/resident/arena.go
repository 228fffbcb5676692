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

// tenure says how long a shelf's pieces are worth keeping.
type tenure uint8

const (
	kept        tenure = iota // until the set is full
	onProbation               // until the guests have passed them
	tenures
)

// shelf is a slab with pieces in it, back to back. It is evicted whole.
type shelf struct {
	bytes   []byte
	filled  int
	pins    atomic.Int32 // rises only under Set.mu
	used    time.Duration
	entries []*entry
	tenure  tenure
	read    atomic.Int64 // bytes, by all guests together
	// givenAway says that a socket may still hold some of its pages, so they must not be written again.
	givenAway bool
}

// arena is the set's memory. Set.mu guards it.
type arena struct {
	pool    *slab.Pool
	shelves []*shelf
	current [tenures]*shelf // are being filled; may be nil
	limit   int64
}

func (a *arena) held() int64 { return int64(len(a.shelves)) * slab.Size }

func room(size int) int {
	return (max(size, leastRoom) + piece.Slack + cacheLine - 1) &^ (cacheLine - 1)
}

func (a *arena) fits(size int, t tenure) bool {
	return a.current[t] != nil && a.current[t].filled+room(size) <= slab.Size
}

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

// start makes a slab the current shelf of its tenure.
func (a *arena) start(bytes []byte, t tenure) {
	a.current[t] = &shelf{bytes: bytes, tenure: t}
	a.shelves = append(a.shelves, a.current[t])
}

// add gives an entry its place, which must fit, and pins it.
func (s *shelf) add(e *entry, size int, now time.Duration) {
	e.shelf, e.plain = s, s.bytes[s.filled:][:size:size+piece.Slack]
	s.pins.Add(1)
	s.used, s.entries = now, append(s.entries, e)
	s.filled += room(size)
}

func (a *arena) remove(s *shelf) {
	a.shelves = slices.DeleteFunc(a.shelves, func(other *shelf) bool { return other == s })
	if t := slices.Index(a.current[:], s); t >= 0 {
		a.current[t] = nil
	}
}
