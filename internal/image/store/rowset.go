package store

import (
	"iter"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
)

// A rowSet is a set of stored copies: for each pack's number, some of its rows. No bitmap in it is empty.
// A nil one can be read. Several goroutines may read one, or one may change it.
type rowSet map[uint32]*roaring.Bitmap

func (s rowSet) add(pack, row uint32) {
	rows := s[pack]
	if rows == nil {
		rows = roaring.New()
		s[pack] = rows
	}
	rows.Add(row)
}

func (s rowSet) has(pack, row uint32) bool { return s[pack] != nil && s[pack].Contains(row) }

// addAll shares no memory with other.
func (s rowSet) addAll(other rowSet) {
	for pack, rows := range other {
		if own := s[pack]; own != nil {
			own.Or(rows)
		} else {
			s[pack] = rows.Clone()
		}
	}
}

// without returns a new set.
func (s rowSet) without(other rowSet) rowSet {
	left := rowSet{}
	for pack, rows := range s {
		if other[pack] == nil {
			left[pack] = rows.Clone()
			continue
		}
		rows = roaring.AndNot(rows, other[pack])
		if !rows.IsEmpty() {
			left[pack] = rows
		}
	}
	return left
}

// packs yields the packs' numbers in order, with their rows.
func (s rowSet) packs() iter.Seq2[uint32, *roaring.Bitmap] {
	return func(yield func(uint32, *roaring.Bitmap) bool) {
		for _, pack := range slices.Sorted(maps.Keys(s)) {
			if !yield(pack, s[pack]) {
				return
			}
		}
	}
}

// shrink suits a set that will not change again.
func (s rowSet) shrink() {
	for pack, rows := range s {
		rows.RunOptimize()
		s[pack] = rows.Clone() // which has no spare capacity
	}
}

// memory is about how many bytes the set takes.
func (s rowSet) memory() (bytes int) {
	const perPack = 200
	for _, rows := range s {
		bytes += perPack + int(rows.GetSizeInBytes())
	}
	return bytes
}
