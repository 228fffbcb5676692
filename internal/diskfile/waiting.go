package diskfile

import (
	"maps"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"swarmboot/internal/platform/process"
)

// waiting is a file's unfinished requests. The kernel lets no process die before its requests are answered, so those of a killed one
// are abandoned: they are answered at once, and never sent to the node again.
type waiting struct {
	mu       sync.Mutex
	requests map[uint64]waiter // by the kernel's ID
	strays   int               // abandoned changes, which the node may yet carry out
}

type waiter struct {
	thread, operation uint32
	changes           span // empty unless it changes the disk
	reads             span // empty unless it is a read through the kernel's cache
	old, abandoned    bool
}

func (w waiter) isStray() bool { return w.abandoned && w.changes.length > 0 }

func newWaiting() *waiting { return &waiting{requests: map[uint64]waiter{}} }

func (w *waiting) begin(in *fuse.InHeader, changes, reads span) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.requests[in.Unique] = waiter{thread: in.Pid, operation: in.Opcode, changes: changes, reads: reads}
}

// reads reports whether a read of some of a range is unfinished.
func (w *waiting) reads(s span) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, request := range w.requests {
		if request.reads.overlaps(s) {
			return true
		}
	}
	return false
}

// end reports whether the request was an abandoned change, which the caller of sweep answers.
func (w *waiting) end(id uint64) (stray bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	stray = w.requests[id].isStray()
	if stray {
		w.strays--
	}
	delete(w.requests, id)
	return stray
}

// state says whether a request is abandoned, and whether it must be held back so as not to overtake a stray change.
func (w *waiting) state(id uint64) (abandoned, held bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.requests[id].abandoned, w.strays > 0
}

// sweep abandons and returns the requests that have waited since the last sweep, and whose threads have been killed.
func (w *waiting) sweep(isKilled func(thread uint32) bool) map[uint64]waiter {
	w.mu.Lock()
	found := maps.Clone(w.requests)
	for id, request := range found {
		request.old = true
		w.requests[id] = request
	}
	w.mu.Unlock()
	maps.DeleteFunc(found, func(_ uint64, r waiter) bool { return !r.old || r.abandoned || !isKilled(r.thread) })

	w.mu.Lock()
	defer w.mu.Unlock()
	for id, request := range found {
		if _, waits := w.requests[id]; !waits {
			delete(found, id)
			continue
		}
		request.abandoned = true
		w.requests[id], found[id] = request, request
		if request.isStray() {
			w.strays++
		}
	}
	return found
}

// isKilled is the only cause for which a request fails early. Other signals must not fail one, as they would not on a disk.
func isKilled(thread uint32) bool { return process.IsKilled(int(thread)) }
