package cache

import (
	"slices"
	"time"

	"swarmboot/internal/platform/slab"
)

// A booting guest flushes hundreds of times, and each flush would wait behind the cache's writes and syncs.
// So new pieces linger in memory while Config.Linger allows it, but never for longer than this.
// It outlasts a boot, and bounds how long the row goes without hearing of them.
const longestLinger = 30 * time.Second

// mayLinger returns how many buffered bytes the writer should leave unwritten for now.
func (w *writer) mayLinger() int64 {
	if w.config.Linger == nil || time.Since(w.bufferedSince) > longestLinger {
		return 0
	}
	return min(w.config.Linger(), w.config.Limit/4)
}

// backlog is how far the disk is behind: the buffered bytes that did not linger by choice. It needs c.mu.
func (c *Cache) backlog() int64 { return c.buffer.bytes - c.lingering }

// allowLingering makes room for that many bytes. Those that already linger keep theirs until they are written. It needs w.mu.
func (w *writer) allowLingering(bytes int64) {
	w.lingering = max(bytes, min(w.lingering, w.buffer.bytes))
}

// lot is a slab in which lingering pieces are parked. That keeps a boot's hundreds of megabytes out of Go's heap,
// and lets links reuse a few buffers that are in the processor's cache. Cache.mu guards it.
type lot struct {
	pool  *slab.Pool
	bytes []byte
	free  []byte
	users int // its pieces, and the writer while it fills it
}

func (l *lot) leave() {
	l.users--
	if l.users == 0 {
		l.pool.Put(l.bytes)
	}
}

// park moves the buffer's newest pieces to lots.
func (w *writer) park() {
	for _, h := range w.unparked() {
		if (w.lot == nil || len(w.lot.free) < len(h.stored)) && !w.nextLot() {
			return
		}
		w.mu.Lock()
		if w.wanted(h) {
			parked := w.lot.free[:copy(w.lot.free, h.stored)]
			h.release()
			h.stored, h.lot, h.given = parked, w.lot, true
			w.lot.free = w.lot.free[len(parked):]
			w.lot.users++
		}
		w.mu.Unlock()
	}
}

// unparked lists the pieces that follow the last parked one.
func (w *writer) unparked() []*held {
	w.mu.Lock()
	defer w.mu.Unlock()
	first := len(w.buffer.pieces)
	for first > 0 && w.buffer.pieces[first-1].lot == nil {
		first--
	}
	return slices.Clone(w.buffer.pieces[first:])
}

func (w *writer) nextLot() bool {
	w.closeLot()
	bytes := w.config.Slabs.Take()
	if bytes == nil {
		return false
	}
	slab.Touch(bytes) // or the copy would wait for that under the lock
	w.lot = &lot{pool: w.config.Slabs, bytes: bytes, free: bytes, users: 1}
	return true
}

func (w *writer) closeLot() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.lot != nil {
		w.lot.leave()
		w.lot = nil
	}
}
