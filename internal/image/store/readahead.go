package store

import (
	"sync"
	"time"

	"swarmboot/internal/image/piece"
)

// A storm asks for much of an image, in no order. Each piece that is read by itself costs a request to the device, and four times
// the processor time of one from the page cache. So while many pieces wait for the disk, the store also reads whole extents of packs
// into the page cache. journal/cold-store.md has the figures.
const (
	extentBytes = 2 << 20
	// One extent may be under way for so many waiting pieces, which are about twice its bytes. So on a device that is
	// short of bandwidth, extents take at most a third of it, and they take more only where it is to spare.
	waitingPerExtent = 128
	maxExtentReads   = 4
	// An extent is read at its second miss, since one miss says nothing of its neighbours.
	missesPerExtent = 2
	// readAheadMemory is how long misses and extents are remembered. It outlasts a storm.
	readAheadMemory = time.Minute
)

var extentBuffers = sync.Pool{New: func() any { return new([extentBytes]byte) }}

// readAhead chooses the extents to read.
type readAhead struct {
	mu      sync.Mutex
	reading int // extents under way

	since   time.Time // when the rest was last forgotten
	extents map[location]*extent
	read    int // extents
	evicted int // misses in extents that had been read
}

type extent struct {
	misses      int
	begun, read bool
}

// ReadAround takes a piece that TryRead missed, and how many pieces wait for the disk. It may have the piece's neighbours
// read into the page cache. It never waits.
func (s *Store) ReadAround(name piece.Name, waiting int) {
	t := s.table.Load()
	copies := t.entries.find(keyOf(name))
	if len(copies) == 0 {
		return
	}
	p, at := t.packs[copies[0].pack], copies[0].location
	at.offset -= at.offset % extentBytes
	at.size = uint32(min(extentBytes, p.size-int64(at.offset)))
	if done := s.ahead.missed(at, waiting); done != nil {
		go func() {
			defer done()
			buf := extentBuffers.Get().(*[extentBytes]byte)
			defer extentBuffers.Put(buf)
			_, _ = s.files.read(s.fs, p, at, buf[:]) // a piece's own read reports any fault
		}()
	}
}

// missed counts a miss in an extent. If that is to be read now, it returns a function to call afterwards.
func (r *readAhead) missed(at location, waiting int) (done func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.since) > readAheadMemory {
		r.since, r.extents, r.read, r.evicted = time.Now(), map[location]*extent{}, 0, 0
	}
	if r.extents[at] == nil {
		r.extents[at] = &extent{}
	}
	e := r.extents[at]
	e.misses++
	if e.read {
		r.evicted++
	}
	// If extents do not stay in the page cache, the image does not fit in memory, and reading more of them is waste.
	if e.begun || e.misses < missesPerExtent || r.evicted > r.read || r.reading >= min(waiting/waitingPerExtent, maxExtentReads) {
		return nil
	}
	e.begun = true
	r.reading++
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		e.read = true
		r.read++
		r.reading--
	}
}
