package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"swarmboot/internal/image/piece"
)

// An openedPack has what a need's turns in one pack share, which the first of them reads. It is safe for concurrent use.
type openedPack struct {
	*pack
	store *Store
	table *table
	since uint64 // on the rereader's clock, before anything was read
	notes func() (packNotes, error)
}

type packNotes struct {
	entries entries // in the order of the rows
	intact  bool    // the table on the device has them all
	sums    packSums
}

// openPack reads nothing yet.
func (s *Store) openPack(t *table, p *pack, since uint64) *openedPack {
	return &openedPack{p, s, t, since, sync.OnceValues(func() (notes packNotes, err error) {
		if file, err := openDirect(s.fs, p.path); err == nil { // the inspection meets any failure
			rows, _, _ := readTable(unaligned{file}, p.path)
			file.Close()
			notes.entries = p.entries(rows)
			notes.intact = len(rows) > 0 && notes.entries.sum() == p.sum
		}
		if !notes.intact {
			notes.entries, err = s.entriesAt(t, p, nil)
		}
		notes.sums = s.readSums(p)
		return notes, err
	})}
}

// read returns those of some rows that it has found sound, also after an error. before is an inspection's.
func (o *openedPack) read(ctx context.Context, rows *roaring.Bitmap, before func(context.Context, int) error) (*roaring.Bitmap, error) {
	sound := roaring.New()
	notes, err := o.notes()
	if err != nil {
		return sound, fmt.Errorf("%s: %w", o.path, err)
	}
	first, _ := slices.BinarySearchFunc(notes.entries, rows.Minimum(), func(e entry, row uint32) int { return cmp.Compare(e.row, row) })
	copies := make(entries, 0, rows.GetCardinality())
	for all, next := notes.entries[first:], rows.Iterator(); next.HasNext(); {
		for row := next.Next(); len(all) > 0 && all[0].row <= row; all = all[1:] {
			if all[0].row == row {
				copies = append(copies, all[0])
			}
		}
	}
	in := o.store.inspect(o.table)
	in.before = before
	if notes.intact {
		in.lists.Store(o.number, func() (func(entry) bool, error) { return everyRow, nil })
	}
	found := make([]uint32, 0, len(copies))
	_, err = in.checkWith(ctx, copies, func(i int, stored []byte) bool {
		e := &copies[i]
		is := notes.sums.of(e.row) == sumOf(e.key, checksumOf(stored)) || keyOf(piece.Sum(stored)) == e.key
		if is {
			found = append(found, e.row)
		}
		return is
	})
	sound.AddMany(found)
	return sound, err
}
