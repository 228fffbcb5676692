package cache

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"swarmboot/internal/image/piece"
)

// reverifyBatch is how many bytes are hashed between two rests. It takes about 6 ms of a core.
const reverifyBatch = 8 << 20

// recoverSegments loads the tables that an earlier run left. Their pieces can be read at once,
// under SHA-256, but are not durable until reverify says so.
func (w *writer) recoverSegments() []*segment {
	files, err := w.config.FS.ReadDir(w.config.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		w.config.Log.Warn("cannot list the cache; starting empty", "err", err)
	}
	head := make([]byte, maxRecords*recordSize)
	for _, file := range files {
		path := filepath.Join(w.config.Dir, file.Name())
		if isSegmentName(file.Name()) && (!file.Type().IsRegular() || !w.load(path, head)) {
			w.unlink(path)
		}
		for w.entries() > w.config.MaxPieces { // a run with more memory wrote them
			w.evict()
		}
	}
	if err := w.makeRoom(0, 0); err != nil {
		w.config.Log.Warn("cannot tidy the cache", "err", err)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.newestFirst()
}

// load reports whether the file holds anything worth keeping.
func (w *writer) load(path string, head []byte) bool {
	file, err := w.config.FS.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return false
	}
	if !w.config.Shared && file.Evict() != nil { // a sync that failed as the last run ended has left no error to report
		_ = file.Close()
		return false
	}
	size, sizeErr := file.Size()
	n, err := file.ReadAt(head, 0)
	records, damaged := parseTable(head[:n], size)
	if sizeErr != nil || err != nil && !errors.Is(err, io.EOF) || len(records) == 0 {
		_ = file.Close()
		return false
	}
	s := &segment{path: path, file: file, size: size, writtenOut: size, entries: make([]entry, 0, len(records))}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.add(s)
	for _, r := range records {
		w.clock, s.clock = max(w.clock, r.clock), r.clock
		if w.isLatest(r) {
			w.enter(s, entry{name: r.name, used: tickOf(r.clock), offset: r.offset, size: r.size, worth: r.worth})
		}
	}
	s.synced = len(s.entries)
	w.stats.Bytes += size
	w.stats.Damaged += damaged
	return true
}

// isLatest reports whether no later copy of a recovered piece is known. A piece is written twice only if its first copy went bad.
// It needs w.mu.
func (w *writer) isLatest(r record) bool {
	other, ok := w.index[r.name.Key()]
	if !ok {
		return w.unwritten[r.name.Key()] == nil
	}
	later := int32(tickOf(r.clock) - w.at(other).used)
	return later > 0 || later == 0 && r.clock >= w.segments[other.segment].clock
}

// reverify syncs and hashes recovered pieces, the newest segment first, and reports the sound
// ones as durable. It rests as long as it works, to leave the disk to guests.
func (c *Cache) reverify(recovered []*segment) {
	buf := make([]byte, piece.MaxStored)
	for _, s := range recovered {
		c.mu.Lock()
		count := len(s.entries)
		c.mu.Unlock()
		if !c.sync(s) { // a killed node may have written it without syncing
			continue
		}
		for slot := 0; slot < count; {
			start := time.Now()
			slot = c.reverifySome(s, slot, count, buf)
			if await(c.stop, min(time.Since(start), readTimeout)) {
				return
			}
		}
	}
}

// reverifySome checks a batch from the front of a range of slots, and returns where it stopped.
func (c *Cache) reverifySome(s *segment, from, to int, buf []byte) (slot int) {
	slot = from
	for bytes := 0; slot < to && bytes < reverifyBatch; slot++ {
		e := found{place: place{s.id, uint32(slot)}, in: s}
		c.mu.Lock()
		if live := c.at(e.place); live != nil {
			e.entry = *live
		}
		c.mu.Unlock()
		if !e.live || e.summed { // a reader has hashed it
			continue
		}
		stored := buf[:e.size]
		if read, _ := s.file.ReadAt(stored, int64(e.offset)); read < len(stored) {
			c.damaged(e.place)
		} else {
			c.check(e, stored)
		}
		bytes += len(stored)
	}
	c.markDurable(s, from, slot)
	return slot
}
