package overlay

import (
	"cmp"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

const (
	// DefaultMemory is a Budget's memory unless another is given. It holds over a million ranges, and a boot makes about 1,500 writes.
	DefaultMemory = 64 << 20
	defaultFiles  = 64 // keeps about 1 GB of log open

	pageOverhead = 96 // bytes of memory that a page takes even while it is spilled
	leastPages   = 2  // in memory: a write changes up to two
	leastFiles   = 2  // segments kept open
	otherFiles   = 4  // the mark, the ack file, the spill file, and a checkpoint being written

	// These many reads may be at the device at once, for one overlay and for all. The rest wait in turn, and hold no thread.
	readersOfOne, readersOfAll = 16, 128
)

// Budget bounds the memory, the descriptors and the reading threads of all the overlays that share it.
// Each gets an equal part, so that no guest can take its neighbours'.
type Budget struct {
	memory, files int64
	parts, pages  atomic.Int64 // of all open overlays
	readers       *semaphore.Weighted
	buffers       chan struct{} // has one for each that is borrowed

	mu    sync.Mutex // guards disks
	disks map[*Disk]bool
}

// NewBudget allows that many bytes for maps, and that many open files. Zero stands for a default.
func NewBudget(memory, files int64) *Budget {
	return &Budget{
		memory: cmp.Or(memory, DefaultMemory), files: cmp.Or(files, defaultFiles), disks: map[*Disk]bool{},
		buffers: make(chan struct{}, recoveryBuffers), readers: semaphore.NewWeighted(readersOfAll),
	}
}

func (b *Budget) join(d *Disk) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.parts.Add(1)
	for other := range b.disks {
		other.wakeUp() // its part has shrunk
	}
	b.disks[d] = true
}

func (b *Budget) leave(d *Disk) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.disks, d)
	b.parts.Add(-1)
	b.pages.Add(-int64(len(d.extents.pages)))
}

func (b *Budget) partOf(total int64) int64 { return total / max(1, b.parts.Load()) }

// residentPages is how many pages each overlay may keep in memory.
func (b *Budget) residentPages() int {
	return int(max(leastPages, b.partOf(b.memory-b.pages.Load()*pageOverhead)/pageSize))
}

// openSegments is how many segments each overlay may keep open.
func (b *Budget) openSegments() int { return int(max(leastFiles, b.partOf(b.files)-otherFiles)) }

// allowsMorePages reports whether a map of that many pages may grow. Once the overhead of all
// pages fills half of the memory, only maps within their part of that half may.
func (b *Budget) allowsMorePages(pages int) bool {
	most := b.memory / 2 / pageOverhead
	return b.pages.Load() < most || int64(pages) < b.partOf(most)
}

// recoveryBuffers bounds the memory of a restart, which opens all overlays at once. None is held for a sync.
const recoveryBuffers = 8

// borrowBuffer waits for a buffer in which to check or rewrite records.
func (b *Budget) borrowBuffer() *recordBuffer {
	b.buffers <- struct{}{}
	return recordBuffers.Get(newRecordBuffer)
}

func (b *Budget) returnBuffer(buf *recordBuffer) {
	recordBuffers.Put(buf)
	<-b.buffers
}
