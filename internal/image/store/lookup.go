package store

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
)

// lookUp shows the copies of count pieces, in order, and each piece's newest first. They last until show returns.
func (t *table) lookUp(count int, keyAt func(int) key, show func(i int, copies entries)) error {
	for i, copies := range t.entries.findEach(count, keyAt) {
		show(i, copies)
	}
	return nil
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
		all = slices.DeleteFunc(slices.Clone(t.entries), func(e entry) bool { return e.pack != p.number })
		slices.SortFunc(all, func(a, b entry) int { return cmp.Compare(a.row, b.row) })
	}
	return slices.DeleteFunc(all, func(e entry) bool { return rows != nil && !rows.Contains(e.row) }), nil
}
