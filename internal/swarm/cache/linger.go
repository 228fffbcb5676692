package cache

import (
	"runtime"
	"runtime/debug"
	"time"
)

// A booting guest flushes hundreds of times, and each flush would wait behind the cache's writes and syncs.
// So new pieces linger in memory while Config.Linger allows it, but never for longer than this.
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

// freeBuffers gives back the memory of pieces that have been written, which an idle process would keep for minutes.
func freeBuffers() {
	runtime.GC() // a pool lets go at the second collection
	debug.FreeOSMemory()
}
