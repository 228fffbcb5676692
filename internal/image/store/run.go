package store

import (
	"context"
	"slices"
	"sync/atomic"
)

// A run's two parts have the same entries, but in the second a key is the row's hint.
const (
	byName = iota
	byHint
	parts
)

// A run lists the rows of some packs, sorted. It is in memory, in a file or both, and its entries never change.
type run struct {
	numbers []uint32 // of its packs, or 0 for one that the file lists and that is not taken from it
	rows    int
	saved   *runFile                       // or nil
	memory  atomic.Pointer[[parts]entries] // may be nil if it is saved
	damaged atomic.Bool                    // the file has failed a read, so the next table reads its packs instead
	merging bool                           // under Store.refreshing: Tidy is about to replace it
}

// packsIn returns those of its packs that a table has.
func (r *run) packsIn(t *table) (packs []*pack) {
	for _, number := range r.numbers {
		if p := t.packs[number]; p != nil {
			packs = append(packs, p)
		}
	}
	return packs
}

// liveRows counts the rows of those.
func (r *run) liveRows(t *table) (rows int) {
	for _, p := range r.packsIn(t) {
		rows += p.rows
	}
	return rows
}

// compact drops the runs whose packs are all gone, and merges the last unsaved runs while one is not far larger than the next.
// So there are few, and a row is copied only a few times. The caller holds refreshing.
func (t *table) compact(runs []*run) []*run {
	runs = slices.DeleteFunc(runs, func(r *run) bool {
		return !slices.ContainsFunc(r.numbers, func(number uint32) bool { return t.packs[number] != nil })
	})
	first, rows := len(runs), 0
	for ; first > 0; first-- {
		r := runs[first-1]
		if r.saved != nil || r.merging || first < len(runs) && r.rows > runGrowth*rows {
			break
		}
		rows += r.rows
	}
	if first >= len(runs)-1 {
		return runs
	}
	merged, memory := &run{}, new([parts]entries)
	for _, p := range packsOf(runs[first:], t) {
		merged.numbers = append(merged.numbers, p.number)
	}
	for part := range parts {
		memory[part] = make(entries, 0, rows)
		_ = merge(context.Background(), runs[first:], part, func(e *entry) error { // memory fails no read
			if t.packs[e.pack] != nil {
				memory[part] = append(memory[part], *e)
			}
			return nil
		})
	}
	merged.rows = len(memory[byName])
	merged.memory.Store(memory)
	return append(runs[:first], merged)
}

// runGrowth is about how many times larger a run is than the next. A look-up asks every run, and a row is rewritten this often in each.
const runGrowth = 4

func packsOf(runs []*run, t *table) (packs []*pack) {
	for _, r := range runs {
		packs = append(packs, r.packsIn(t)...)
	}
	return packs
}

// A cursor goes through one part of a run.
type cursor struct {
	ready entries
	more  func() (entries, error) // returns none at the end
}

func (r *run) cursor(part int) cursor {
	if memory := r.memory.Load(); memory != nil {
		return cursor{memory[part], func() (entries, error) { return nil, nil }}
	}
	const blocksAtOnce = 256
	next, buf, es := 0, make([]byte, blocksAtOnce*blockBytes), entries(nil)
	return cursor{more: func() (_ entries, err error) {
		first := next
		next = min(next+blocksAtOnce, len(r.saved.fences[part]))
		blocks, err := r.readBlocks(part, first, next, buf, true)
		es = r.appendEntries(es[:0], blocks, first)
		return es, err
	}}
}

// merge shows one part of some runs in the order of its keys. An entry lasts until show returns.
func merge(ctx context.Context, runs []*run, part int, show func(*entry) error) (err error) {
	cursors := make([]cursor, len(runs))
	for i, r := range runs {
		cursors[i] = r.cursor(part)
	}
	for {
		var least *cursor
		for i := range cursors {
			c := &cursors[i]
			if len(c.ready) == 0 && c.more != nil {
				c.ready, err = c.more()
				if err != nil {
					return err
				} else if err := ctx.Err(); err != nil {
					return err
				} else if len(c.ready) == 0 {
					c.more = nil
				}
			}
			if len(c.ready) > 0 && (least == nil || c.ready[0].key.compare(&least.ready[0].key) < 0) {
				least = c
			}
		}
		if least == nil {
			return nil
		} else if err := show(&least.ready[0]); err != nil {
			return err
		}
		least.ready = least.ready[1:]
	}
}
