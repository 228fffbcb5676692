package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"iter"
	"math/bits"
	"slices"
	"sort"
	"strings"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"swarmboot/internal/image/piece"
)

// A key is 128 bits of a hash.
type key [16]byte

func keyOf(name piece.Name) key { return key(name[:]) }

func (k *key) compare(other *key) int {
	if c := cmp.Compare(binary.BigEndian.Uint64(k[:]), binary.BigEndian.Uint64(other[:])); c != 0 {
		return c
	}
	return cmp.Compare(binary.BigEndian.Uint64(k[8:]), binary.BigEndian.Uint64(other[8:]))
}

// A location is one copy of a piece.
type location struct{ pack, offset, size uint32 }

// An entry takes 32 bytes and holds no pointer.
type entry struct {
	key key
	location
	row uint32 // its place in the pack's table
}

// entries are sorted by key. A piece stored twice has two.
type entries []entry

// place is where a key would stand among some that are evenly spread. Keys are hashes, so that is nearly where it does.
func (k *key) place(among int) int {
	i, _ := bits.Mul64(binary.BigEndian.Uint64(k[:]), uint64(among))
	return int(i)
}

// sorted deals the entries into piles by their places, which leaves little to compare.
func (es entries) sorted() entries {
	const perPile = 4
	piles := len(es)/perPile + 1
	next := make([]int, piles+1) // where each pile's next entry goes
	for i := range es {
		next[es[i].key.place(piles)+1]++
	}
	for pile := range piles {
		next[pile+1] += next[pile]
	}
	dealt := make(entries, len(es))
	for i := range es {
		pile := es[i].key.place(piles)
		dealt[next[pile]] = es[i]
		next[pile]++
	}
	first := 0
	for _, end := range next[:piles] {
		slices.SortFunc(dealt[first:end], func(a, b entry) int { return a.key.compare(&b.key) })
		first = end
	}
	return dealt
}

// A few guesses touch a third of the memory that halving does. Each leaves about the square root of the last one's error.
const guesses, margin = 4, 6

// guess improves on a place for k, in entries that are not empty.
func (es entries) guess(k *key, at int) int {
	return min(max(at+k.place(len(es))-es[at].key.place(len(es)), 0), len(es)-1)
}

// settle returns the first place at which k could stand. A guess that is off by more than the margin only costs the halving.
func (es entries) settle(k *key, guess int) int {
	first, end := 0, len(es)
	if at := guess - margin; at >= 0 && es[at].key.compare(k) < 0 {
		first = at
	}
	if at := guess + margin; at < end && es[at].key.compare(k) >= 0 {
		end = at
	}
	return first + sort.Search(end-first, func(i int) bool { return es[first+i].key.compare(k) >= 0 })
}

// search returns the first place at which k could stand.
func (es entries) search(k key) int {
	at := len(es) / 2
	for range min(guesses, len(es)) {
		at = es.guess(&k, at)
	}
	return es.settle(&k, at)
}

// index returns the place of a key's first entry, if it has any.
func (es entries) index(k key) (i int, present bool) {
	i = es.search(k)
	return i, i < len(es) && es[i].key == k
}

// from returns the entries with a key, which start at first.
func (es entries) from(first int, k key) entries {
	end := first
	for end < len(es) && es[end].key == k {
		end++
	}
	return es[first:end]
}

func (es entries) find(k key) entries { return es.from(es.search(k), k) }

// findEach is find for count keys. It guesses for many in step, so that their waits for memory overlap.
func (es entries) findEach(count int, keyAt func(int) key) iter.Seq2[int, entries] {
	return func(yield func(int, entries) bool) {
		const together = 64 // their entries fit in the first cache
		var keys [together]key
		var at [together]int
		for first := 0; first < count; first += together {
			n := min(together, count-first)
			for i := range n {
				keys[i], at[i] = keyAt(first+i), len(es)/2
			}
			for range min(guesses+1, len(es)) { // the extra one fetches what settle reads
				for i := range n {
					at[i] = es.guess(&keys[i], at[i])
				}
			}
			for i := range n {
				if !yield(first+i, es.from(es.settle(&keys[i], at[i]), keys[i])) {
					return
				}
			}
		}
	}
}

// A table is an immutable view of the packs folder.
type table struct {
	version    uint64           // differs if packs does
	packs      map[uint32]*pack // a number is never reused
	lastNumber uint32
	entries    entries
	unreadable map[string]error // by file name

	refresh  uint64    // which refresh made it
	taken    time.Time // when that began
	modified time.Time // the folder's time, just before
	compared time.Time // when the packs were last compared with their files
}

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
func (s *Store) refresh() (*table, error) {
	before := s.refreshes.Load()
	s.refreshing.Lock()
	defer s.refreshing.Unlock()
	old := s.table.Load()
	if old.refresh > before {
		return old, nil
	}
	t := &table{version: old.version, packs: map[uint32]*pack{}, lastNumber: old.lastNumber, entries: old.entries,
		unreadable: map[string]error{}, refresh: s.refreshes.Add(1), taken: time.Now(), modified: s.modified(s.path(packsDir))}
	names, err := s.list(packsDir)
	if err != nil {
		return nil, err
	}
	gone := make(map[string]*pack, len(old.packs))
	for _, p := range old.packs {
		gone[p.name] = p
	}
	compare := time.Since(old.compared) > comparePeriod
	t.compared = old.compared
	if compare {
		t.compared = t.taken
	}
	var added []entries
	for _, name := range names {
		if p := gone[name]; p != nil && (!compare || !s.replaced(p)) {
			t.packs[p.number] = p
			delete(gone, name)
		} else if strings.HasSuffix(name, packSuffix) {
			added = append(added, s.addPack(t, name))
		}
	}
	if len(gone) > 0 || t.lastNumber != old.lastNumber {
		t.version++
		t.entries = t.merge(slices.Concat(added...))
	}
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

// comparePeriod is how soon a pack that is put back from a backup is noticed.
const comparePeriod = time.Second

// replaced reports whether a pack's file has changed, and has another table. While it has none, the old one still finds what is left.
// The caller holds refreshing.
func (s *Store) replaced(p *pack) bool {
	modified := s.modified(p.path)
	if modified.Equal(p.modified) {
		return false
	}
	rows, _, err := readPackTable(s.fs, p.path)
	if err == nil || errors.Is(err, ErrDamaged) {
		p.modified = modified
		p.swap(nil)
	}
	return err == nil && p.entries(rows).sum() != p.sum
}

func (s *Store) addPack(t *table, name string) entries {
	p := &pack{name: name, path: s.path(packsDir, name)}
	p.modified = s.modified(p.path)
	rows, size, err := readPackTable(s.fs, p.path)
	if err != nil { // gc may have deleted and emptied it during that
		_, gone := s.fs.Stat(p.path)
		err = errors.Join(err, gone)
	}
	if errors.Is(err, fs.ErrNotExist) {
		t.version++ // it was just rewritten, so a reader should look again
		return nil
	} else if err != nil {
		t.unreadable[name] = err
		return nil
	}
	t.lastNumber++
	p.number, p.size = t.lastNumber, size
	t.packs[p.number] = p
	added := p.entries(rows)
	uncovered := size - int64(footerBytes)
	for _, row := range rows {
		uncovered -= int64(row.size) + int64(row.place.size)
	}
	p.sum, p.hasGaps, p.rows = added.sum(), uncovered != 0, len(rows)
	if len(rows) > 0 {
		p.firstRow = rows[0].place.offset
	}
	for _, at := range s.readCheckRecord(p).damaged {
		s.judged(at, false)
	}
	return added
}

func (p *pack) entries(rows []packRow) entries {
	es := make(entries, len(rows))
	for i, row := range rows {
		es[i] = entry{keyOf(row.name), location{p.number, row.offset, row.size}, row.number}
	}
	return es
}

// sum stands for some entries, in any order.
func (es entries) sum() (sum uint64) {
	for i := range es {
		sum += xxh3.HashSeed(es[i].key[:], uint64(es[i].offset)<<32|uint64(es[i].size))
	}
	return sum
}

// merge joins added to those of the table's entries whose packs remain. Newer copies come first.
func (t *table) merge(added entries) entries {
	added = added.sorted()
	if len(t.entries) == 0 {
		return added
	}
	merged := make(entries, 0, len(t.entries)+len(added))
	for _, e := range t.entries {
		for len(added) > 0 && added[0].key.compare(&e.key) <= 0 {
			merged, added = append(merged, added[0]), added[1:]
		}
		if t.packs[e.pack] != nil {
			merged = append(merged, e)
		}
	}
	return append(merged, added...)
}
