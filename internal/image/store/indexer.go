package store

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// A layout is what a pack's table tells of the pack as a whole.
type layout struct {
	size     int64
	sum      uint64 // of its entries
	rows     int    // that are plausible
	firstRow uint32 // the offset of row 0
	rowBytes uint32
	hasGaps  bool // its rows do not cover all of its bytes
}

func layoutOf(rows []packRow, size int64) layout {
	l := layout{size: size, sum: new(pack).entries(rows).sum(), rows: len(rows)}
	uncovered := size - int64(footerBytes)
	for _, row := range rows {
		uncovered -= int64(row.size) + int64(row.place.size)
		l.firstRow, l.rowBytes = row.place.offset-row.number*row.place.size, row.place.size
	}
	l.hasGaps = uncovered != 0
	return l
}

// A packReading is what an indexer has learnt of one pack.
type packReading struct {
	name string
	layout
	modified time.Time  // the file's, just before
	damaged  []location // as its check record says
	err      error

	listing *listing  // if a saved run has the pack's rows
	read    []packRow // otherwise
}

// A listing is a pack's place in a saved run.
type listing struct {
	run   *run
	index int
	layout
}

// An indexer makes runs of the packs that a table gains. For a Store's first table it takes the saved runs, as far as they fit the packs.
type indexer struct {
	store    *Store
	table    *table
	listings map[string]*listing // by the pack's name
	stamps   map[uint64]bool

	runs    []*run
	filling *run
	pending [parts]entries // of filling
	sorting errgroup.Group
	stuck   atomic.Bool // a run could not be saved
}

func (s *Store) newIndexer(t *table, first bool) *indexer {
	x := &indexer{store: s, table: t, filling: &run{}, listings: map[string]*listing{}}
	x.sorting.SetLimit(2)
	if first {
		x.runs, x.stamps = s.openRuns(x.listings), s.readStamps()
	}
	return x
}

// read yields the packs in order, and reads a few at once.
func (x *indexer) read(names []string) iter.Seq[packReading] {
	const readers, together = 4, 32
	return func(yield func(packReading) bool) {
		for batch := range slices.Chunk(names, together) {
			var reading errgroup.Group
			reading.SetLimit(readers)
			readings := make([]packReading, len(batch))
			for i, name := range batch {
				reading.Go(func() error {
					readings[i] = x.readPack(name)
					return nil
				})
			}
			_ = reading.Wait() // each has its own error
			for _, read := range readings {
				if !yield(read) {
					return
				}
			}
		}
	}
}

// readPack believes a saved run only if the pack's own table agrees with it, or did when the file last changed.
func (x *indexer) readPack(name string) packReading {
	s, path, listed := x.store, x.store.path(packsDir, name), x.listings[name]
	r := packReading{name: name, modified: s.modified(path)}
	if listed != nil && x.stamps[stampOf(name, listed.layout, r.modified)] {
		r.layout = listed.layout
	} else if rows, size, err := readPackTable(s.fs, path); err != nil {
		_, gone := s.fs.Stat(path) // gc may have deleted and emptied it meanwhile
		r.err = errors.Join(err, gone)
		return r
	} else {
		r.layout, r.read = layoutOf(rows, size), rows
	}
	if listed != nil && listed.layout == r.layout {
		r.listing, r.read = listed, nil
	}
	r.damaged = s.readCheckRecord(&pack{name: name}).damaged
	return r
}

func (x *indexer) add(p *pack, read packReading) {
	if read.listing != nil {
		read.listing.run.numbers[read.listing.index] = p.number
		return
	}
	x.filling.numbers = append(x.filling.numbers, p.number)
	for _, row := range read.read {
		at := location{p.number, row.offset, row.size}
		x.pending[byName] = append(x.pending[byName], entry{keyOf(row.name), at, row.number})
		x.pending[byHint] = append(x.pending[byHint], entry{row.hint, at, row.number})
	}
	if len(x.pending[byName]) >= x.store.limits.spillRows && x.store.keeps && !x.stuck.Load() {
		x.seal(true)
	}
}

// seal ends the run that is filling. With spill it tries to move the run to the disk, so that a store of any size opens in little memory.
func (x *indexer) seal(spill bool) {
	r, pending, packs := x.filling, x.pending, x.filling.packsIn(x.table)
	x.runs, x.filling, x.pending = append(x.runs, r), &run{}, [parts]entries{}
	x.sorting.Go(func() error {
		r.rows = len(pending[byName])
		r.memory.Store(&[parts]entries{pending[byName].sorted(), pending[byHint].sorted()})
		if !spill {
			return nil
		} else if saved, err := x.store.saveRun(context.Background(), []*run{r}, packs); err != nil {
			x.stuck.Store(true) // Tidy tries again, and reports it
		} else {
			r.saved = saved.saved
			r.memory.Store(nil)
		}
		return nil
	})
}

// finish returns the runs, some of which may have none of the table's packs.
func (x *indexer) finish() []*run {
	x.seal(false)
	_ = x.sorting.Wait() // none fails
	return x.runs
}

// rowAt is where one of the pack's rows is.
func (p *pack) rowAt(row uint32) location {
	return location{p.number, p.firstRow + row*p.rowBytes, p.rowBytes}
}
