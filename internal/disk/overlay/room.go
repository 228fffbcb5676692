package overlay

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// An overlay grows only while it is at most this many times what is still free. So the largest is refused
	// first, a lone guest can have eight ninths of the room, and what it leaves is enough to compact it.
	timesFree = 8
	// maxReserve is kept from all guests, or 1/64 of a smaller file system. A record or checkpoint of a boot takes under 100 KiB.
	maxReserve = 64 << 20
	// measureEvery is too short for another program to write much more than the reserve.
	measureEvery = 50 * time.Millisecond
)

// Room shares a file system's free space among overlays, and keeps a reserve from them all. A nil Room has no bounds.
// See journal/full-host.md.
type Room struct {
	space func() (free, size int64, err error)

	mu       sync.Mutex // guards the rest, and is held while space is called
	free     int64      // beyond the reserve, and counts down between measurements
	measured time.Time
	passes   map[chan struct{}]int64 // the bytes that each pass of compaction has set aside, which free leaves out
}

// NewRoom takes a call that measures the file system. Free bytes include those that others would give up.
func NewRoom(space func() (free, size int64, err error)) *Room {
	return &Room{space: space, passes: map[chan struct{}]int64{}}
}

// Free returns the bytes that are left for guests.
func (r *Room) Free() int64 {
	if r == nil {
		return math.MaxInt64
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.measure()
	return max(0, r.free)
}

// measure needs r.mu.
func (r *Room) measure() {
	free, size, err := r.space()
	if err != nil || size == 0 { // the write will find out
		free, size = math.MaxInt64, 0
	}
	r.free, r.measured = free-min(size/64, maxReserve), time.Now()
	for _, aside := range r.passes {
		r.free -= aside
	}
}

// setAside keeps so many bytes from the guests until the pass that needs them ends.
func (r *Room) setAside(size int64) (release func()) {
	if r == nil || size == 0 {
		return func() {}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	ended := make(chan struct{})
	r.passes[ended] = size
	r.free -= size
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.passes, ended)
		close(ended)
	}
}

// passesUnderWay returns a channel for each pass that has room set aside, which is closed when it has given that back.
func (r *Room) passesUnderWay() []chan struct{} {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Keys(r.passes))
}

// take reports whether an overlay of that usage may grow by size bytes, and counts them.
func (r *Room) take(usage, size int64) bool {
	if r == nil {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	allowed := func() bool { return r.free-size >= (usage+size)/timesFree }
	if time.Since(r.measured) > measureEvery || !allowed() {
		r.measure()
	}
	if !allowed() {
		return false
	}
	r.free -= size
	return true
}
