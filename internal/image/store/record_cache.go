package store

import (
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/longlock"
)

const (
	// rereadAtOnce is how many records one review reads in their turn. That takes about 1 ms, and covers a small store whole.
	rereadAtOnce = 64
	// stampGrain is how long a folder's time may stay the same although the folder changes, on the coarsest file systems.
	stampGrain = 2 * time.Second
	// minKeptChanges is how many changes RecordChanges can always tell apart.
	minKeptChanges = 1024
)

// recordCache has the record files as they were last read. The files stay the truth, and a change reaches the cache in one of three ways:
//
//   - This Store reads a name's files again whenever it has tried to change them.
//   - A review finds the files that anyone else has added or deleted. It lists a folder unless its time proves that there are none.
//   - A file that is rewritten or rots leaves no such sign, so each review reads some records in their turn, and all unreadable ones.
//
// So the only error that outlasts a review is a record which was sound, and whose file no longer says the same. Image and Verify
// go by the files alone, and so does Collect when it begins.
type recordCache struct {
	reviewing          longlock.Mutex // guards the next two lines
	images, tombstones folderStamp
	round              []string // the names whose turn has yet to come

	reading longlock.Mutex // held from reading a name's files until the cache has the result

	mu         sync.Mutex // never held across a call of the disk
	files      map[string]*cachedRecord
	unreadable map[string]bool
	byDigest   map[piece.Name][]*cachedRecord
	newest     *cachedRecord // nil if it is unknown, or there is none
	changes    []string      // the names of the latest changes, the last of which made version
	version    uint64
}

// A cachedRecord is never changed.
type cachedRecord struct {
	Record        // zero if err is set
	err     error // why the file cannot be read
	sum     uint64
	removed bool
}

// A folderStamp tells whether a folder must be listed again.
type folderStamp struct {
	modified time.Time
	seen     time.Time // when modified was first seen, by this machine's clock
	settled  bool      // it was listed so long after that, that any later change has another time
}

// listIfChanged calls list unless the folder is known to be as it was.
func (f *folderStamp) listIfChanged(modified time.Time, list func() error) error {
	if modified.IsZero() || !modified.Equal(f.modified) {
		*f = folderStamp{modified: modified, seen: time.Now()}
	}
	if f.settled {
		return nil
	}
	late := time.Since(f.seen) > stampGrain
	err := list()
	f.settled = late && err == nil
	return err
}

// ReviewRecords takes in the records and tombstones that other programs have added or deleted. It also reads some records again:
// those that are named, and others in their turn. While nothing changes, its cost does not grow with the store.
func (s *Store) ReviewRecords(names ...string) error { return s.review(rereadAtOnce, false, names) }

// RereadRecords is ReviewRecords that takes nothing on trust.
func (s *Store) RereadRecords() error { return s.review(math.MaxInt, true, nil) }

// rereadUnlessFinal is RereadRecords that passes over the records which no program replaces. isFinal may be nil.
func (s *Store) rereadUnlessFinal(isFinal func(name string, digest piece.Name) bool) error {
	if isFinal == nil {
		return s.RereadRecords()
	}
	s.records.mu.Lock()
	files := maps.Clone(s.records.files)
	s.records.mu.Unlock()
	maps.DeleteFunc(files, func(name string, r *cachedRecord) bool { return isFinal(name, r.Digest) })
	return s.review(0, true, slices.Collect(maps.Keys(files)))
}

// review reads some names, and as many more as have a turn. Each round of turns begins with a listing of the records.
func (s *Store) review(turns int, mustList bool, names []string) error {
	c := &s.records
	c.reviewing.Lock()
	defer c.reviewing.Unlock()
	if mustList {
		c.images.settled, c.tombstones.settled = false, false
	}
	if len(c.round) == 0 || turns == math.MaxInt {
		c.round, c.images.settled = c.names(), false
	}
	turns = min(turns, len(c.round))
	due := slices.Concat(names, c.round[:turns], c.unreadableNames())
	compare := func(folder string, stamp *folderStamp, unlike func(files []string) []string) error {
		return stamp.listIfChanged(s.modified(s.path(folder)), func() error {
			files, err := s.list(folder)
			due = append(due, unlike(files)...)
			return err
		})
	}
	err := errors.Join(compare(imagesDir, &c.images, c.unlikeRecords), compare(removedDir, &c.tombstones, c.unlikeTombstones))
	if err == nil {
		slices.Sort(due)
		err = s.reread(slices.Compact(due)...)
	}
	if err != nil { // what the listings have shown is not taken in
		c.images.settled, c.tombstones.settled = false, false
		return err
	}
	c.round = c.round[turns:]
	return nil
}

// reread brings some names up to date. It fails only if it cannot tell whether one is removed.
func (s *Store) reread(names ...string) error {
	for _, name := range names {
		if err := s.rereadOne(name); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) rereadOne(name string) error {
	c := &s.records
	c.reading.Lock()
	defer c.reading.Unlock()
	removed, err := s.isRemoved(name)
	if err != nil {
		return err
	}
	data, err := s.readRecordFile(name)
	if errors.Is(err, ErrNotFound) {
		c.set(name, nil)
		return nil
	}
	now := &cachedRecord{err: err, sum: xxh3.Hash(data), removed: removed}
	if old := c.get(name); err == nil && old != nil && old.err == nil && old.sum == now.sum {
		now.Record = old.Record
	} else if err == nil {
		now.Record, now.err = s.decodeRecord(name, data)
	}
	c.set(name, now)
	return nil
}

// noteChange follows a try to change some names' files. What it cannot read, the next review does.
func (s *Store) noteChange(names ...string) { _ = s.reread(names...) }

func (c *recordCache) get(name string) *cachedRecord {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.files[name]
}

// set takes nil for a name that has no record file.
func (c *recordCache) set(name string, now *cachedRecord) {
	c.mu.Lock()
	defer c.mu.Unlock()
	old := c.files[name]
	if old == nil && now == nil || old != nil && now != nil && old.err == nil && now.err == nil && *old == *now {
		return
	}
	if c.files == nil {
		c.files, c.unreadable, c.byDigest = map[string]*cachedRecord{}, map[string]bool{}, map[piece.Name][]*cachedRecord{}
	}
	delete(c.files, name)
	delete(c.unreadable, name)
	if old != nil && old.err == nil {
		c.byDigest[old.Digest] = slices.DeleteFunc(c.byDigest[old.Digest], func(r *cachedRecord) bool { return r == old })
		if len(c.byDigest[old.Digest]) == 0 {
			delete(c.byDigest, old.Digest)
		}
		if old == c.newest {
			c.newest = nil
		}
	}
	switch {
	case now == nil:
	case now.err != nil:
		c.files[name], c.unreadable[name] = now, true
	default:
		c.files[name], c.byDigest[now.Digest] = now, append(c.byDigest[now.Digest], now)
		if c.newest != nil && now.isNewer(c.newest) {
			c.newest = now
		}
	}
	if old.isSound() || now.isSound() {
		if len(c.changes) >= 2*minKeptChanges+len(c.files) { // whoever is so far behind may as well take all records
			c.changes = slices.Clone(c.changes[len(c.changes)-minKeptChanges:])
		}
		c.changes, c.version = append(c.changes, name), c.version+1
	}
}

func (r *cachedRecord) isSound() bool { return r != nil && r.err == nil }

// isNewer reports whether r is a live image, and bound later than another, which may be nil.
func (r *cachedRecord) isNewer(than *cachedRecord) bool {
	return r.err == nil && !r.removed && (than == nil || OldestFirst(r.Record, than.Record) > 0)
}

func (c *recordCache) names() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.AppendSeq(make([]string, 0, len(c.files)), maps.Keys(c.files))
}

func (c *recordCache) unreadableNames() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Keys(c.unreadable))
}

// unlikeRecords lists the names on which the cache and a sorted listing of the images folder differ.
func (c *recordCache) unlikeRecords(files []string) (names []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	known := 0
	for _, file := range files {
		if name, isRecord := strings.CutSuffix(file, recordSuffix); isRecord && c.files[name] != nil {
			known++
		} else if isRecord && CheckName(name) == nil {
			names = append(names, name)
		}
	}
	if known < len(c.files) {
		for name := range c.files {
			if _, listed := slices.BinarySearch(files, name+recordSuffix); !listed {
				names = append(names, name)
			}
		}
	}
	return names
}

// unlikeTombstones is the same for the removed folder.
func (c *recordCache) unlikeTombstones(files []string) (names []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for name, r := range c.files {
		if _, listed := slices.BinarySearch(files, name); listed != r.removed {
			names = append(names, name)
		}
	}
	return names
}

// recordFiles is every record file, sorted by what it is.
type recordFiles struct {
	live, removed                 []Record         // oldest first
	unreadable, unreadableRemoved map[string]error // by name
}

func (c *recordCache) all() recordFiles {
	all := recordFiles{unreadable: map[string]error{}, unreadableRemoved: map[string]error{}}
	c.mu.Lock()
	sound := make([]*cachedRecord, 0, len(c.files))
	for name, r := range c.files {
		switch {
		case r.err == nil:
			sound = append(sound, r)
		case r.removed:
			all.unreadableRemoved[name] = r.err
		default:
			all.unreadable[name] = r.err
		}
	}
	c.mu.Unlock()
	slices.SortFunc(sound, func(a, b *cachedRecord) int { return OldestFirst(a.Record, b.Record) })
	for _, r := range sound {
		if r.removed {
			all.removed = append(all.removed, r.Record)
		} else {
			all.live = append(all.live, r.Record)
		}
	}
	return all
}

// RecordChanges is what has become of the readable records since an earlier version, as far as the last review knows.
type RecordChanges struct {
	Version uint64
	// Whole means that Records has them all, since the earlier version is too old.
	Whole   bool
	Records []Record // new or changed, removed or not
	Gone    []string // deleted or unreadable
}

// RecordChanges reads no file. Since version 0, it gives all records.
func (s *Store) RecordChanges(since uint64) RecordChanges {
	c := &s.records
	c.mu.Lock()
	defer c.mu.Unlock()
	changes := RecordChanges{Version: c.version, Whole: since == 0 || c.version-since > uint64(len(c.changes))}
	names := maps.Keys(c.files)
	if !changes.Whole {
		names = slices.Values(c.changes[uint64(len(c.changes))-(c.version-since):])
	}
	for name := range names {
		if r := c.files[name]; r.isSound() {
			changes.Records = append(changes.Records, r.Record)
		} else {
			changes.Gone = append(changes.Gone, name)
		}
	}
	return changes
}

// NamesOf lists the records of a digest as the last review knows them: the live ones before the removed ones, and the oldest first.
func (s *Store) NamesOf(digest piece.Name) []Record {
	c := &s.records
	c.mu.Lock()
	defer c.mu.Unlock()
	var live, removed []Record
	for _, r := range c.byDigest[digest] {
		if r.removed {
			removed = append(removed, r.Record)
		} else {
			live = append(live, r.Record)
		}
	}
	slices.SortFunc(live, OldestFirst)
	slices.SortFunc(removed, OldestFirst)
	return append(live, removed...)
}

// Newest returns the live image that was bound last, as far as the last review knows.
func (s *Store) Newest() (_ Record, exists bool) {
	c := &s.records
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.newest == nil {
		for _, r := range c.files {
			if r.isNewer(c.newest) {
				c.newest = r
			}
		}
	}
	if c.newest == nil {
		return Record{}, false
	}
	return c.newest.Record, true
}
