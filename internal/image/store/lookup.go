package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"
)

// lookUp shows the copies of count pieces, in order, and each piece's newest first. They last until show returns.
func (t *table) lookUp(count int, keyAt func(int) key, show func(i int, copies entries)) error {
	return t.search(query{part: byName}, count, keyAt, show)
}

// lookUpAny is lookUp for a caller to whom any copy will do that is not known to be damaged. It shows one such copy or more, and reads far less.
func (t *table) lookUpAny(count int, keyAt func(int) key, show func(i int, copies entries)) error {
	return t.search(query{part: byName, any: true}, count, keyAt, show)
}

// A query says how to search.
type query struct {
	part   int
	any    bool // one entry will do; by name, it must not be known to be damaged
	noWait bool // fail with errWouldWait, and not wait for the disk
}

// searchBatch keys are looked up in one run before the next.
const searchBatch = 256

// searchSpace is the memory that a search takes.
type searchSpace struct {
	found [searchBatch]entries
	block [2 * blockBytes]byte
}

var searchSpaces = sync.Pool{New: func() any { return new(searchSpace) }}

// search has a damaged run replaced and goes on, if it may wait.
func (t *table) search(q query, count int, keyAt func(int) key, show func(i int, copies entries)) (err error) {
	space := searchSpaces.Get().(*searchSpace)
	defer searchSpaces.Put(space)
	for first := 0; first < count; first += searchBatch {
		found := space.found[:min(searchBatch, count-first)]
		read := func(runs []*run) error {
			return t.searchRuns(q, runs, found, func(i int) key { return keyAt(first + i) }, space.block[:])
		}
		if q.noWait {
			err = read(t.runs)
		} else {
			err = t.withSoundRuns(read)
		}
		if err != nil {
			return err
		}
		for i, copies := range found {
			show(first+i, copies.newestFirst())
		}
	}
	return nil
}

// withSoundRuns repeats a reading that meets a damaged or a closed run, on the newest table's. Those have all of t's packs that still exist.
func (t *table) withSoundRuns(read func([]*run) error) error {
	err := read(t.runs)
	for tries := 0; (errors.Is(err, errRunDamaged) || errors.Is(err, fs.ErrClosed)) && tries < maxChases; tries++ {
		newer := t.store.table.Load()
		if newer.hasDamagedRun() {
			newer, err = t.store.refresh()
			if err != nil {
				return err
			}
		}
		err = read(newer.runs)
	}
	return err
}

// searchRuns overwrites found with each key's entries. It asks memory first, and then the files from the smallest, which is the newest.
func (t *table) searchRuns(q query, runs []*run, found []entries, keyAt func(int) key, buf []byte) (err error) {
	for i := range found {
		found[i] = found[i][:0]
	}
	useless := func(e entry) bool {
		return t.packs[e.pack] == nil || q.any && q.part == byName && !t.store.seemsSound(e)
	}
	var files []*run
	for _, r := range runs {
		if memory := r.memory.Load(); memory == nil {
			files = append(files, r)
		} else {
			for i, copies := range memory[q.part].findEach(len(found), keyAt) {
				if len(copies) > 0 {
					found[i] = slices.DeleteFunc(append(found[i], copies...), useless)
				}
			}
		}
	}
	slices.SortFunc(files, func(a, b *run) int { return cmp.Compare(a.rows, b.rows) })
	recall := &t.store.recalls[q.part]
	for i := 0; i < len(found) && len(files) > 0; i++ {
		k := keyAt(i)
		if q.any && len(found[i]) > 0 {
			continue
		} else if q.any {
			if e, known := recall.get(k); known && !useless(e) {
				found[i] = append(found[i], e)
				continue
			}
		}
		for _, r := range files {
			found[i], err = r.appendSaved(found[i], q.part, k, buf, !q.noWait)
			if err != nil {
				return err
			}
			found[i] = slices.DeleteFunc(found[i], useless)
			if q.any && len(found[i]) > 0 {
				recall.put(found[i].newestFirst()[0])
				break
			}
		}
	}
	return nil
}

// find returns the copies of one piece, the newest first.
func (t *table) find(k key) (copies entries, err error) {
	err = t.lookUp(1, func(int) key { return k }, func(_ int, found entries) { copies = slices.Clone(found) })
	return copies, err
}

// tryFind returns a copy of a piece that is not known to be damaged, if that needs no wait for the disk.
func (t *table) tryFind(k key) (e entry, found bool) {
	_ = t.search(query{part: byName, any: true, noWait: true}, 1, func(int) key { return k }, func(_ int, copies entries) { // Read meets any failure
		found = len(copies) > 0
		if found {
			e = copies[0]
		}
	})
	return e, found
}

// scan shows every piece's copies, as lookUp would. It calls begin first, and again whenever damage makes it start over.
func (t *table) scan(ctx context.Context, begin func(), show func(copies entries)) error {
	present := make([]bool, t.lastNumber+1)
	for number := range t.packs {
		present[number] = true
	}
	return t.withSoundRuns(func(runs []*run) error {
		begin()
		var copies entries
		err := merge(ctx, runs, byName, func(e *entry) error {
			if len(copies) > 0 && copies[0].key != e.key {
				show(copies.newestFirst())
				copies = copies[:0]
			}
			if e.pack <= t.lastNumber && present[e.pack] {
				copies = append(copies, *e)
			}
			return nil
		})
		if err == nil && len(copies) > 0 {
			show(copies.newestFirst())
		}
		return err
	})
}

// rowsOf returns one copy of each of some pieces that is not known to be damaged, and the places of the pieces that have none.
func (s *Store) rowsOf(t *table, count int, keyAt func(int) key) (rows rowSet, lacking []int, err error) {
	rows = rowSet{}
	err = t.lookUpAny(count, keyAt, func(i int, copies entries) {
		if len(copies) > 0 {
			rows.add(copies[0].pack, copies[0].row)
		} else {
			lacking = append(lacking, i)
		}
	})
	return rows, lacking, err
}

func (s *Store) seemsSound(e entry) bool {
	_, bad := s.bad.Load(e.location)
	return !bad
}

// entriesAt returns the entries of some of a pack's rows, or with nil of all, in the order of the rows.
// If the pack's file no longer tells them, the piece table does, which is slow.
func (s *Store) entriesAt(t *table, p *pack, rows *roaring.Bitmap) (entries, error) {
	read, _, err := readPackTable(s.fs, p.path)
	if err != nil && !isDamage(err) {
		return nil, err
	}
	all := p.entries(read)
	if all.sum() != p.sum {
		holding := &table{store: s, packs: map[uint32]*pack{p.number: p}, lastNumber: p.number,
			runs: slices.DeleteFunc(slices.Clone(t.runs), func(r *run) bool { return !slices.Contains(r.numbers, p.number) })}
		if err := holding.scan(context.Background(), func() { all = all[:0] }, func(copies entries) { all = append(all, copies...) }); err != nil {
			return nil, err
		}
		slices.SortFunc(all, func(a, b entry) int { return cmp.Compare(a.row, b.row) })
	}
	return slices.DeleteFunc(all, func(e entry) bool { return rows != nil && !rows.Contains(e.row) }), nil
}
