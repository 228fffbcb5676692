package cache

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/cache/quicksum"
)

const (
	writeBatch = 1 << 20                // bytes that are worth waking the writer for
	writeDelay = 20 * time.Millisecond  // how long fewer bytes wait: a tenth of their wait for a sync
	retryDelay = 500 * time.Millisecond // after a refusal, so that a full or failing disk is not tried without pause
)

// writer is the state of the one goroutine that creates, extends and deletes segments.
type writer struct {
	*Cache
	segmentSize   int64
	slots         int // records in a new segment's table
	maxSegments   int
	open          [worths]*segment // pieces of one worth share segments, and so are evicted together
	lastID        uint32           // of a segment
	undeleted     []string
	failing       bool // the last write failed
	data, table   []byte
	sums          []quicksum.Sum // of the pieces in data
	bufferedSince time.Time      // when the buffer last stopped being empty
	lot           *lot           // is being filled; may be nil
}

func newWriter(c *Cache) *writer {
	size := min(c.config.Limit/16, maxSegmentSize)
	return &writer{
		Cache: c, segmentSize: size, slots: min(max(min(int(size/(8<<10)), c.config.MaxPieces/16), 64), maxRecords),
		maxSegments: int(max(256, 2*c.config.Limit/size)),
	}
}

func (w *writer) loop() {
	for open := true; open; {
		open = w.next(w.queued) && w.writeUntilEmpty()
	}
	w.drain(func() int64 { return 0 })
	w.closeLot()
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.buffer.pieces) > 0 { // the disk refused them
		w.buffer.pop().release()
	}
}

// writeUntilEmpty reports false if the cache closes first.
func (w *writer) writeUntilEmpty() bool {
	w.bufferedSince = time.Now()
	for {
		await(w.hurry, writeDelay)
		if !w.drain(w.mayLinger) && await(w.stop, retryDelay) {
			return false
		}
		if w.Stats().Buffered == 0 {
			w.closeLot()
			return true
		}
		if w.mayLinger() > 0 {
			w.park()
		}
		select {
		case <-w.stop:
			return false
		default:
		}
	}
}

func (w *writer) discardBroken() {
	for _, s := range w.snapshot() {
		w.mu.Lock()
		broken := s.broken
		w.mu.Unlock()
		if broken {
			w.discard(s)
		}
	}
}

// drain writes out the buffer, but for what may linger, and reports false if the disk refused.
func (w *writer) drain(mayLinger func() int64) bool {
	w.discardBroken()
	for more := true; more; {
		w.serveClaims()
		var batches [worths][]*held
		batches, more = w.take(mayLinger())
		for worth := range batches {
			if err := w.writeAll(Worth(worth), &batches[worth]); err != nil {
				w.failed(err, slices.Concat(batches[:]...))
				return false
			}
		}
	}
	return true
}

// take moves the oldest pieces out of the buffer, and reports whether more than linger bytes remain.
// Until they are written or put back, nobody changes their held bytes.
func (w *writer) take(linger int64) (batches [worths][]*held, more bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for leave := max(linger, w.buffer.bytes-2*writeBatch); w.buffer.bytes > leave; {
		h := w.buffer.pop()
		if !w.wanted(h) {
			h.release()
			continue
		}
		batches[h.worth] = append(batches[h.worth], h)
		w.writing += int64(len(h.stored))
	}
	w.allowLingering(linger)
	return batches, w.buffer.bytes > linger
}

// failed puts unwritten pieces back, where they stay readable.
func (w *writer) failed(err error, unwritten []*held) {
	w.mu.Lock()
	w.stats.WriteErrors++
	w.refusal = err
	var front fifo
	for _, h := range unwritten {
		front.push(h)
	}
	w.writing = 0
	w.buffer = fifo{append(front.pieces, w.buffer.pieces...), front.bytes + w.buffer.bytes}
	w.trimBuffer()
	w.mu.Unlock()
	if w.failing {
		return
	}
	w.failing = true
	w.config.Log.Warn("cannot write to the cache; new pieces stay in memory for a while", "err", err)
	if errors.Is(err, syscall.ENOSPC) {
		w.evict() // only one, unless that lets a write through
	}
}

// writeAll leaves in batch what it could not write.
func (w *writer) writeAll(worth Worth, batch *[]*held) error {
	for len(*batch) > 0 {
		n, err := w.write(worth, *batch)
		if err != nil {
			return err
		}
		*batch, w.failing = (*batch)[n:], false
	}
	return nil
}

// write appends as many pieces as fit to a segment, and then their records.
func (w *writer) write(worth Worth, batch []*held) (int, error) {
	s := w.open[worth]
	slot, start := 0, int64(w.slots*recordSize)
	var oldSize int64
	if s != nil && len(s.entries) < w.slots && s.size < w.segmentSize {
		slot, start, oldSize = len(s.entries), max(start, s.size), s.size
	} else if s != nil {
		w.mu.Lock()
		s.entries = slices.Clone(s.entries) // without the room to grow
		w.mu.Unlock()
		s, w.open[worth] = nil, nil
	}
	batch = batch[:min(len(batch), w.slots-slot)]
	direct := w.unlikelyToBeRead(worth, batch)
	if direct {
		start = alignUp(start)
	}
	n := w.gather(worth, batch, start, direct)
	end := start + int64(len(w.data))
	if err := w.makeRoom(end-oldSize, n); err != nil || s != w.open[worth] {
		return 0, err // or the segment itself was evicted: start again
	}
	if s == nil {
		var err error
		s, err = createSegment(w.config.FS, w.config.Dir)
		if err != nil {
			return 0, err
		}
		w.mu.Lock()
		w.add(s)
		w.open[worth] = s
		w.mu.Unlock()
	}
	var err error
	if !direct || !w.writeDirect(s, start) {
		_, err = s.file.WriteAt(w.data, start)
	}
	if err == nil {
		_, err = s.file.WriteAt(w.table, int64(slot*recordSize))
	}
	if err != nil {
		if slot == 0 {
			w.discard(s)
		} else if s.file.Truncate(oldSize) != nil {
			w.commit(s, nil, end, end)
		}
		return 0, err
	}
	s.file.FreePreallocated()
	w.commit(s, batch[:n], start, end)
	return n, nil
}

// gather lays out pieces and their records for a write at start, and returns how many it took.
func (w *writer) gather(worth Worth, batch []*held, start int64, direct bool) (n int) {
	enough := writeBatch / 4 // still in the processor's cache when the kernel copies it
	if direct {
		enough = writeBatch
	}
	w.data, w.table, w.sums = slices.Grow(w.data[:0], writeBatch+piece.MaxStored+blockSize), w.table[:0], w.sums[:0]
	for ; n < len(batch); n++ {
		h, at := batch[n], len(w.data)
		if n > 0 && (at >= enough || start+int64(at) >= w.segmentSize) {
			break
		}
		w.data = append(w.data, h.stored...)
		w.sums = append(w.sums, quicksum.Of(w.data[at:]))
		// Only the writer moves the clock, so it reads it without the lock.
		r := record{name: h.name, worth: worth, offset: uint32(start) + uint32(at), size: uint32(len(h.stored)), clock: w.clock + uint64(len(w.data))}
		w.table = r.appendTo(w.table)
	}
	if direct {
		w.data = append(w.data, make([]byte, alignUp(len(w.data))-len(w.data))...)
	}
	return n
}

// commit notes that the gathered pieces now lie in s from offset on, and that the file now has that size.
func (w *writer) commit(s *segment, pieces []*held, offset, size int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, h := range pieces {
		e := entry{name: h.name, sum: w.sums[i], summed: true, offset: uint32(offset), size: uint32(len(h.stored)), worth: h.worth}
		w.clock += uint64(e.size)
		w.writing -= int64(e.size)
		offset += int64(e.size)
		e.used = tickOf(w.clock)
		if !w.wanted(h) { // it was found to be damaged meanwhile
			s.entries = append(s.entries, e)
			h.release()
			continue
		}
		w.enter(s, e)
		delete(w.unwritten, h.name.Key())
		if h.given {
			h.release()
		} else {
			w.recent.add(h)
		}
	}
	w.stats.Bytes += size - s.size
	s.size, s.clock, w.refusal = size, w.clock, nil
	w.written.raise()
}
