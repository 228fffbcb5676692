package resident

import (
	"runtime"
	"sync/atomic"
	"time"

	"swarmboot/internal/image/piece"
)

// turnTimeout bounds what turns add to a read when the cache's disk is slow.
const turnTimeout = 250 * time.Millisecond

// turns limits how many reads hold a piece's stored bytes, and how many hold a decoder.
type turns struct {
	reading, decoding chan struct{}
	ended             atomic.Int64 // turns at reading
}

func newTurns() *turns {
	count := max(16, runtime.NumCPU())
	return &turns{reading: make(chan struct{}, count), decoding: make(chan struct{}, count)}
}

// InTurn calls decode, for a few callers at a time, if the cache has the piece.
// Hundreds of reads would otherwise each hold a piece's stored bytes while they wait for a processor.
func (s *Set) InTurn(name piece.Name, decode func()) {
	if s.config.Has == nil || !s.config.Has(name) || !s.turns.await() {
		return
	}
	defer func() { s.turns.ended.Add(1); <-s.turns.reading }()
	decode()
}

// await takes a turn at reading, unless the queue has all but stopped for both halves of turnTimeout. A wait alone is no reason to give up.
// On a host that is short of processors, or after one pause of the process, every caller would do so at once, and exceed the memory budget.
func (t *turns) await() bool {
	select {
	case t.reading <- struct{}{}:
		return true
	default:
	}
	var left atomic.Bool
	defer left.Store(true)
	stopped := make(chan struct{})
	var watch func(wasSlow bool) *time.Timer // on timers, so that the caller keeps its place in the queue
	watch = func(wasSlow bool) *time.Timer {
		before := t.ended.Load()
		return time.AfterFunc(turnTimeout/2, func() {
			if slow := t.ended.Load()-before < 2*int64(cap(t.reading)); slow && wasSlow {
				close(stopped)
			} else if !left.Load() {
				watch(slow)
			}
		})
	}
	defer watch(false).Stop()
	select {
	case t.reading <- struct{}{}:
		return true
	case <-stopped:
		return false
	}
}
