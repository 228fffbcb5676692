package cache

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"swarmboot/internal/platform/vfs"
)

const (
	segmentSuffix  = ".seg"
	maxSegmentSize = 256 << 20 // each takes a descriptor and is evicted whole; a small cache has a sixteenth of its limit
)

// isSegmentName keeps the cache from deleting a file that it did not make.
func isSegmentName(name string) bool {
	number, found := strings.CutSuffix(name, segmentSuffix)
	_, err := strconv.ParseUint(number, 16, 64)
	return found && err == nil && len(number) == 16
}

// segment is one file: a table of records, then the pieces. It is evicted whole.
type segment struct {
	id   uint32 // within this process
	path string
	file vfs.File

	// Guarded by Cache.mu. Only the writer changes size and entries.
	size       int64
	clock      uint64  // at the last write
	entries    []entry // in the table's order, removed ones included
	synced     int     // entries[:synced] need no sync
	writtenOut int64   // the device has taken the bytes before this, apart from later records
	listed     bool    // the file's name is durable
	broken     bool    // a sync failed or the name is gone, so nothing in the file can be called durable
}

// newestFirst needs c.mu.
func (c *Cache) newestFirst() []*segment {
	return slices.SortedFunc(maps.Values(c.segments), func(a, b *segment) int { return cmp.Compare(b.clock, a.clock) })
}

// add needs w.mu.
func (w *writer) add(s *segment) {
	w.lastID++
	s.id, w.segments[w.lastID] = w.lastID, s
}

// entries counts the removed ones too, since they take memory until their segment goes.
func (w *writer) entries() (n int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range w.segments {
		n += len(s.entries)
	}
	return n
}

// createSegment never reuses a name, so it cannot disturb a file that it failed to load.
func createSegment(disk vfs.FS, dir string) (*segment, error) {
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, fmt.Sprintf("%016x%s", rand.Uint64(), segmentSuffix))
	file, err := disk.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	return &segment{path: path, file: file}, err
}

// value is the worth of a byte of s to the cache. It needs Cache.mu.
// Each step of Worth counts 8 times more, and value fades as the cache turns over,
// so the share of an image that nobody reads does leave in the end.
func (c *Cache) value(s *segment) float64 {
	var value, bytes float64
	for i := range s.entries {
		e := &s.entries[i]
		bytes += float64(e.size)
		if e.live {
			turnovers := float64(tickOf(c.clock)-e.used) * tickSize / float64(c.config.Limit)
			value += float64(e.size<<(3*e.worth)) / (1 + 4*turnovers)
		}
	}
	return value / max(bytes, 1)
}

// evict discards the least valuable of the least spared segments, and reports whether there was one.
func (w *writer) evict() bool {
	var victim *segment
	var leastSpared, least float64
	for _, s := range w.snapshot() {
		w.mu.Lock()
		spared, value := w.sparedPart(s), w.value(s)
		w.mu.Unlock()
		if victim == nil || cmp.Or(cmp.Compare(spared, leastSpared), cmp.Compare(value, least)) < 0 {
			victim, leastSpared, least = s, spared, value
		}
	}
	if victim != nil {
		w.discard(victim)
	}
	return victim != nil
}

// unlist needs c.mu.
func (c *Cache) unlist(s *segment) {
	for i := range s.entries {
		if e := &s.entries[i]; e.live {
			c.remove(e, &c.stats.Evicted)
		}
	}
}

// discard forgets a segment's pieces and deletes it.
func (w *writer) discard(s *segment) {
	w.mu.Lock()
	w.unlist(s)
	delete(w.segments, s.id)
	s.entries, s.synced = nil, 0
	w.mu.Unlock()
	if i := slices.Index(w.open[:], s); i >= 0 {
		w.open[i] = nil
	}
	_ = s.file.Close()
	if w.config.Shared {
		w.deleteShared(s.path)
	}
	w.unlink(s.path)
	w.discarded.Add(1)
	w.mu.Lock()
	w.stats.Bytes -= s.size // only now, so that a claim waits for the space
	w.mu.Unlock()
}

// unlink deletes a file, or remembers it: nothing more is written until it is gone for good.
// If a power loss brought it back, it would push advertised pieces over the limit.
func (w *writer) unlink(path string) {
	err := w.config.FS.RemoveAll(path)
	if err == nil {
		err = w.config.FS.SyncDir(w.config.Dir)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		w.undeleted = append(w.undeleted, path)
	}
}

// makeRoom evicts until that many bytes and pieces, and one more file, fit within the limits and leave the reserve free.
func (w *writer) makeRoom(bytes int64, pieces int) error {
	retry := w.undeleted
	w.undeleted = nil
	for _, path := range retry {
		w.unlink(path)
	}
	for len(w.undeleted) == 0 {
		w.mu.Lock()
		fits := w.stats.Bytes+bytes <= w.config.Limit && len(w.segments) < w.maxSegments
		w.mu.Unlock()
		fits = fits && w.entries()+pieces <= w.config.MaxPieces
		spare := w.leavesReserve(bytes)
		if fits && spare {
			return nil
		}
		if !w.evict() {
			if spare {
				return nil
			}
			return syscall.ENOSPC
		}
	}
	return fmt.Errorf("cannot delete %s", w.undeleted[0])
}
