package resident

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"swarmboot/internal/image/piece"
)

const (
	slabSize  = 2 << 20 // a huge page
	cacheLine = 64
	// leastRoom bounds the pieces in a slab, and so the memory that their entries take.
	leastRoom = piece.BlockSize
	never     = -1000 * time.Hour
)

// slab is the unit in which memory is taken, reused and given back. Pieces lie in it back to back.
type slab struct {
	bytes   []byte
	pins    atomic.Int32 // rises only under Set.mu
	used    time.Duration
	entries []*entry
	// givenAway says that a socket may still hold some of its pages, so they must not be written again.
	givenAway bool
}

// arena is address space outside Go's heap, where pieces cost the collector nothing. Set.mu guards it.
type arena struct {
	mapping []byte
	slabs   []*slab // backed by memory
	spare   []*slab // not backed
	current *slab   // is being filled; may be nil
	filled  int
	limit   int64
	credit  time.Duration // see growth.go
}

func (a *arena) open(size int64) (err error) {
	count := int(size / slabSize)
	a.mapping, err = unix.Mmap(-1, 0, (count+1)*slabSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return fmt.Errorf("reserving %d bytes of address space for decoded pieces: %w", size, err)
	}
	_ = unix.Madvise(a.mapping, unix.MADV_HUGEPAGE) // small pages work too
	aligned := a.mapping[-uintptr(unsafe.Pointer(&a.mapping[0]))%slabSize:]
	for i := count - 1; i >= 0; i-- {
		a.spare = append(a.spare, &slab{bytes: aligned[i*slabSize:][:slabSize:slabSize]})
	}
	a.limit, a.credit = size, firstCredit
	return nil
}

func (a *arena) close() { _ = unix.Munmap(a.mapping) }

func (a *arena) held() int64 { return int64(len(a.slabs)) * slabSize }

func room(size int) int {
	return (max(size, leastRoom) + piece.Slack + cacheLine - 1) &^ (cacheLine - 1)
}

func (a *arena) fits(size int) bool { return a.current != nil && a.filled+room(size) <= slabSize }

// unbacked returns the slab that the arena can grow by, or nil.
func (a *arena) unbacked() *slab {
	if len(a.spare) == 0 || a.held()+slabSize > a.limit {
		return nil
	}
	return a.spare[len(a.spare)-1]
}

// oldest returns the least recently used slab that is not pinned, or nil.
func (a *arena) oldest() (oldest *slab) {
	for _, s := range a.slabs {
		if (oldest == nil || s.used < oldest.used) && s.pins.Load() == 0 {
			oldest = s
		}
	}
	return oldest
}

// empty counts the slabs that have yet to be used.
func (a *arena) empty() (n int) {
	for _, s := range a.slabs {
		if s.used == never {
			n++
		}
	}
	return n
}

// take moves the unbacked slab into use.
func (a *arena) take() *slab {
	s := a.unbacked()
	a.spare, a.slabs = a.spare[:len(a.spare)-1], append(a.slabs, s)
	s.used = never
	return s
}

// start makes an empty slab the current one, and the youngest.
func (a *arena) start(s *slab) {
	a.slabs, a.current, a.filled = append(a.without(s), s), s, 0
}

func (a *arena) without(s *slab) []*slab {
	return slices.DeleteFunc(a.slabs, func(other *slab) bool { return other == s })
}

// add gives an entry its place, which must fit, and pins it.
func (a *arena) add(e *entry, size int, now time.Duration) {
	s := a.current
	e.slab, e.plain = s, s.bytes[a.filled:][:size:size+piece.Slack]
	s.pins.Add(1)
	s.used, s.entries = now, append(s.entries, e)
	a.filled += room(size)
}

// drop gives an empty slab's memory back to the system.
func (a *arena) drop(s *slab) {
	if a.slabs = a.without(s); unix.Madvise(s.bytes, unix.MADV_DONTNEED) == nil { // it fails only if memory is locked
		a.spare, s.givenAway = append(a.spare, s), false
	}
	if a.current == s {
		a.current = nil
	}
}
