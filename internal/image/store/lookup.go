package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"
)

// lookUp shows the copies of count pieces, in order, and each piece's newest first. They last until show returns.
func (t *table) lookUp(count int, keyAt func(int) key, show func(i int, copies entries)) error {
	return t.search(byName, count, keyAt, show)
}

// searchBatch keys are looked up in one run before the next.
const searchBatch = 256

// searchSpace is the memory that a search takes.
type searchSpace struct {
	found [searchBatch]entries
	block [2 * blockBytes]byte
}

var searchSpaces = sync.Pool{New: func() any { return new(searchSpace) }}

// search is lookUp in either part. It has a damaged run replaced, and goes on.
func (t *table) search(part, count int, keyAt func(int) key, show func(i int, copies entries)) error {
	space := searchSpaces.Get().(*searchSpace)
	defer searchSpaces.Put(space)
	for first := 0; first < count; first += searchBatch {
		found := space.found[:min(searchBatch, count-first)]
		err := t.withSoundRuns(func(runs []*run) error {
			return searchRuns(runs, part, found, func(i int) key { return keyAt(first + i) }, space.block[:], true)
		})
		if err != nil {
			return err
		}
		for i, copies := range found {
			show(first+i, t.present(copies))
		}
	}
	return nil
}

// present leaves the copies that are in the table's packs, the newest first.
func (t *table) present(copies entries) entries {
	return slices.DeleteFunc(copies, func(e entry) bool { return t.packs[e.pack] == nil }).newestFirst()
}

// withSoundRuns repeats a reading that meets damage, on the runs of a newer table. Those have all of t's packs that still exist.
func (t *table) withSoundRuns(read func([]*run) error) error {
	err := read(t.runs)
	for tries := 0; errors.Is(err, errRunDamaged) && tries < maxChases; tries++ {
		newer := t.store.table.Load()
		if newer.hasDamagedRun() {
			if newer, err = t.store.refresh(); err != nil {
				return err
			}
		}
		err = read(newer.runs)
	}
	return err
}

// searchRuns overwrites found with each key's entries.
func searchRuns(runs []*run, part int, found []entries, keyAt func(int) key, buf []byte, mayWait bool) (err error) {
	for i := range found {
		found[i] = found[i][:0]
	}
	for _, r := range runs {
		if memory := r.memory.Load(); memory != nil {
			for i, copies := range memory[part].findEach(len(found), keyAt) {
				found[i] = append(found[i], copies...)
			}
			continue
		}
		for i := range found {
			if found[i], err = r.appendSaved(found[i], part, keyAt(i), buf, mayWait); err != nil {
				return err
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

// tryFind returns a piece's newest copy that is not known to be damaged, if that needs no wait for the disk.
func (t *table) tryFind(k key) (_ entry, found bool) {
	space := searchSpaces.Get().(*searchSpace)
	defer searchSpaces.Put(space)
	if searchRuns(t.runs, byName, space.found[:1], func(int) key { return k }, space.block[:], false) != nil {
		return entry{}, false
	}
	for _, e := range t.present(space.found[0]) {
		if t.store.seemsSound(e) {
			return e, true
		}
	}
	return entry{}, false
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
	err = t.lookUp(count, keyAt, func(i int, copies entries) {
		if at := slices.IndexFunc(copies, s.seemsSound); at >= 0 {
			rows.add(copies[at].pack, copies[at].row)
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
