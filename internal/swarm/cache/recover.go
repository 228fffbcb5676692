package cache

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"swarmboot/internal/image/piece"
)

// reverifyBatch is how many bytes are hashed between two rests.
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
		if strings.HasSuffix(path, segmentSuffix) && (!file.Type().IsRegular() || !w.load(path, head)) {
			w.unlink(path)
		}
	}
	if err := w.makeRoom(0); err != nil {
		w.config.Log.Warn("cannot tidy the cache", "err", err)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return newestFirst(w.segments)
}

// load reports whether the file holds anything worth keeping.
func (w *writer) load(path string, head []byte) bool {
	file, err := w.config.FS.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return false
	}
	size, sizeErr := file.Size()
	n, err := file.ReadAt(head, 0)
	records, damaged := parseTable(head[:n], size)
	if sizeErr != nil || err != nil && !errors.Is(err, io.EOF) || len(records) == 0 {
		_ = file.Close()
		return false
	}
	s := &segment{path: path, file: file, size: size}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, r := range records {
		e := &entry{name: r.name, segment: s, used: r.clock, offset: r.offset, size: r.size, worth: r.worth}
		s.entries = append(s.entries, e)
		w.clock, s.clock = max(w.clock, r.clock), r.clock
		// A piece is written twice only if its first copy went bad.
		if other := w.entries[r.name.Key()]; other == nil || other.segment != nil && other.used < r.clock {
			w.entries[r.name.Key()] = e
		}
	}
	s.synced = len(s.entries)
	w.segments = append(w.segments, s)
	w.stats.Bytes += size
	w.stats.Damaged += damaged
	return true
}

// reverify syncs and hashes recovered pieces, the newest segment first, and reports the sound
// ones as durable. It rests as long as it works, to leave the disk to guests.
func (c *Cache) reverify(recovered []*segment) {
	buf := make([]byte, piece.MaxStored)
	for _, s := range recovered {
		c.mu.Lock()
		rest := s.entries
		c.mu.Unlock()
		if !c.sync(s) { // a killed node may have written it without syncing
			continue
		}
		for len(rest) > 0 {
			start := time.Now()
			rest = c.reverifySome(rest, buf)
			if await(c.stop, min(time.Since(start), readPatience)) {
				return
			}
		}
	}
}

// reverifySome checks a batch from the front of entries, and returns the rest.
func (c *Cache) reverifySome(entries []*entry, buf []byte) []*entry {
	n := 0
	for bytes := 0; n < len(entries) && bytes < reverifyBatch; n++ {
		e := entries[n]
		c.mu.Lock()
		live, sealed := c.live(e), e.sealed
		c.mu.Unlock()
		if !live || sealed { // a reader has hashed it
			continue
		}
		stored := buf[:e.size]
		if read, _ := e.segment.file.ReadAt(stored, int64(e.offset)); read < len(stored) {
			c.damaged(e)
		} else {
			c.check(e, stored, false)
		}
		bytes += len(stored)
	}
	c.markDurable(entries[:n])
	return entries[n:]
}
