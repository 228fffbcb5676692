package store

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"
)

// A table is an immutable view of the packs folder, with the runs that say where each piece is.
type table struct {
	store      *Store
	version    uint64           // differs if packs does
	packs      map[uint32]*pack // a number is never reused, and a pack that was found later has a higher one
	named      map[string]*pack // the same, by file name
	lastNumber uint32
	runs       []*run           // each pack is in one; they may also list packs that are gone
	unreadable map[string]error // by file name

	bytes, largest int64 // of the packs

	refresh  uint64    // which refresh made it
	taken    time.Time // when that began
	listed   time.Time // when the folder was last listed
	modified time.Time // the folder's time, just before
	still    time.Time // when the folder was first seen with that time
	doubted  time.Time // since when the folder may have a change that its time hides
	compared time.Time // when some packs were last compared with their files
}

const (
	// comparePeriod is how soon a pack that is put back from a backup is noticed, for every manyPacks.
	comparePeriod = time.Second
	// manyPacks take about 2 ms to list or to compare.
	manyPacks = 1000
	// A folder's time is too coarse to show a change that follows another within coarsestTime.
	coarsestTime = 2 * time.Second
	// listPeriod is how soon a change among manyPacks is noticed that the folder's time has hidden all the same.
	listPeriod = time.Minute
)

// recent returns the table, refreshed if the folder seems to have changed. A folder's time
// is too coarse to show every change, so the table also expires.
func (s *Store) recent() *table {
	t := s.table.Load()
	if time.Since(t.taken) > time.Second || !s.modified(s.path(packsDir)).Equal(t.modified) {
		if newer, err := s.refresh(); err == nil {
			return newer
		}
	}
	return t
}

// modified is when a file last changed, even if the change kept its time of modification, as a restore does.
func (s *Store) modified(path string) time.Time {
	info, err := s.fs.Stat(path)
	if err != nil {
		return time.Time{}
	}
	if stat, isReal := info.Sys().(*syscall.Stat_t); isReal {
		return time.Unix(stat.Ctim.Unix())
	}
	return info.ModTime()
}

// refresh returns a table made after the call began. Concurrent callers share one.
func (s *Store) refresh() (*table, error) { return s.nextTable(false) }

// relist is refresh for a caller that will delete packs, and so takes no folder's time on trust.
func (s *Store) relist() (*table, error) { return s.nextTable(true) }

func (s *Store) nextTable(mustList bool) (*table, error) {
	before := s.refreshes.Load()
	s.refreshing.Lock()
	defer s.refreshing.Unlock()
	old := s.table.Load()
	if old.refresh > before && !mustList && !old.hasDamagedRun() {
		return old, nil
	}
	t := new(*old)
	t.refresh, t.taken, t.modified = s.refreshes.Add(1), time.Now(), s.modified(s.path(packsDir))
	if !t.modified.Equal(old.modified) {
		t.still, mustList = time.Now(), true
	}
	gone := s.replacedPacks(t)
	added := s.installed
	if s.listingIsDue.Swap(false) || mustList || len(gone) > 0 || !t.sparesListing() {
		names, err := s.list(packsDir)
		if err != nil {
			s.listingIsDue.Store(true)
			return nil, err
		}
		t.listed, t.doubted = t.taken, t.taken
		added, gone = t.differences(names, gone)
	}
	if len(added) > 0 || len(gone) > 0 || len(t.unreadable) > 0 || t.hasDamagedRun() {
		gone = s.update(t, added, gone)
	}
	s.installed = nil
	s.table.Store(t)
	for _, p := range gone {
		p.swap(nil)
	}
	if len(gone) > 0 {
		s.losses.Add(1)
		s.bad.Range(func(at, _ any) bool {
			if t.packs[at.(location).pack] == nil {
				s.bad.Delete(at)
			}
			return true
		})
	}
	return t, nil
}

// sparesListing reports whether a long listing can be spared, while the folder's time is the table's. That time can hide only a change
// that came just after it, so one late listing settles the matter. A kept store does not list before then. It is the only one that
// deletes its packs, so all that it can miss meanwhile is a pack that another program has added in that instant.
func (t *table) sparesListing() bool {
	return len(t.packs) > manyPacks && len(t.unreadable) == 0 && time.Since(t.listed) < listPeriod &&
		(t.isSettled() || t.store.keeps && time.Since(t.doubted) <= coarsestTime)
}

func (t *table) isSettled() bool { return t.listed.Sub(t.still) > coarsestTime }

// install moves packs from incomingDir into the store, and returns how many have moved. Their names spare the next refresh a listing.
func (s *Store) install(names []string) (moved int, err error) {
	s.refreshing.Lock()
	defer s.refreshing.Unlock()
	t := new(*s.table.Load())
	known := s.keeps && t.sparesListing() && s.modified(s.path(packsDir)).Equal(t.modified)
	for ; moved < len(names); moved++ {
		if err := s.fs.Rename(s.path(incomingDir, names[moved]), s.path(packsDir, names[moved])); err != nil {
			s.listingIsDue.Store(true)
			return moved, err
		}
	}
	if !known {
		s.listingIsDue.Store(true)
	} else if moved > 0 {
		if t.isSettled() {
			t.doubted = time.Now()
		}
		t.modified, t.still = s.modified(s.path(packsDir)), time.Now()
		s.installed = append(s.installed, names...)
		s.table.Store(t)
	}
	return moved, nil
}

// differences compares the table with the folder's sorted names. A replaced pack is both added and gone.
func (t *table) differences(names []string, replaced []*pack) (added []string, gone []*pack) {
	stay := 0
	for _, name := range names {
		if p := t.named[name]; p != nil && !slices.Contains(replaced, p) {
			stay++
		} else if strings.HasSuffix(name, packSuffix) {
			added = append(added, name)
		}
	}
	if stay == len(t.packs) {
		return added, nil
	}
	for _, p := range t.packs {
		if _, listed := slices.BinarySearch(names, p.name); !listed || slices.Contains(replaced, p) {
			gone = append(gone, p)
		}
	}
	return added, gone
}

// replacedPacks compares the next manyPacks with their files, if it is time to. The caller holds refreshing.
func (s *Store) replacedPacks(t *table) (replaced []*pack) {
	if time.Since(t.compared) <= comparePeriod {
		return nil
	}
	t.compared = t.taken
	if len(s.uncompared) == 0 || len(t.packs) <= manyPacks {
		s.uncompared = slices.Collect(maps.Keys(t.packs))
	}
	turn := s.uncompared[:min(manyPacks, len(s.uncompared))]
	s.uncompared = s.uncompared[len(turn):]
	for _, number := range turn {
		if p := t.packs[number]; p != nil && s.replaced(p) {
			replaced = append(replaced, p)
		}
	}
	return replaced
}

// replaced reports whether a pack's file has changed, and has another table. While it has none, the old one still finds what is left.
func (s *Store) replaced(p *pack) bool {
	modified := s.modified(p.path)
	if modified.Equal(p.modified) {
		return false
	}
	rows, size, err := readPackTable(s.fs, p.path)
	if err == nil && p.entries(rows).sum() != p.sum {
		return true
	}
	if err == nil && size == p.size {
		s.confirm(p, modified)
	}
	if err == nil || errors.Is(err, ErrDamaged) {
		p.modified = modified
		p.swap(nil)
	}
	return false
}

// update changes a table that nobody has seen yet. It reads the added packs, and those of any damaged run. It returns all that are gone.
func (s *Store) update(t *table, added []string, gone []*pack) []*pack {
	before := *t
	t.packs, t.named, t.runs, t.unreadable = maps.Clone(t.packs), maps.Clone(t.named), nil, map[string]error{}
	for _, p := range gone {
		delete(t.packs, p.number)
		delete(t.named, p.name)
	}
	for _, r := range before.runs {
		if !r.damaged.Load() {
			t.runs = append(t.runs, r)
			continue
		}
		for _, p := range r.packsIn(t) {
			added = append(added, p.name)
		}
	}
	indexer := s.newIndexer(t, before.refresh == 1)
	for read := range indexer.read(added) {
		if p := t.named[read.name]; p != nil && (read.err != nil || read.layout != p.layout) {
			gone = append(gone, p)
			delete(t.packs, p.number)
			delete(t.named, p.name)
		}
		switch {
		case errors.Is(read.err, fs.ErrNotExist):
			t.version++ // it was just rewritten, so a reader should look again
		case read.err != nil:
			t.unreadable[read.name] = read.err
		default:
			indexer.add(s.admit(t, read), read)
		}
	}
	t.runs = t.compact(append(t.runs, indexer.finish()...))
	if len(gone) > 0 || t.lastNumber != before.lastNumber {
		t.version++
	}
	t.bytes, t.largest = 0, 0
	for _, p := range t.packs {
		t.bytes, t.largest = t.bytes+p.size, max(t.largest, p.size)
	}
	return gone
}

// admit gives a pack its number, unless it has one.
func (s *Store) admit(t *table, read packReading) *pack {
	if p := t.named[read.name]; p != nil {
		return p
	}
	t.lastNumber++
	p := &pack{number: t.lastNumber, name: read.name, path: s.path(packsDir, read.name), layout: read.layout, modified: read.modified}
	t.packs[p.number], t.named[p.name] = p, p
	s.confirm(p, read.modified)
	for _, at := range read.damaged {
		s.judged(location{p.number, at.offset, at.size}, false)
	}
	return p
}

func (t *table) hasDamagedRun() bool {
	return slices.ContainsFunc(t.runs, func(r *run) bool { return r.damaged.Load() })
}

func (p *pack) entries(rows []packRow) entries {
	es := make(entries, len(rows))
	for i, row := range rows {
		es[i] = entry{keyOf(row.name), location{p.number, row.offset, row.size}, row.number}
	}
	return es
}
