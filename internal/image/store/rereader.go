package store

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/RoaringBitmap/roaring/v2"
)

const (
	// rereadTurns at once keep a device busy, and a host's read that comes between waits for no more than that many windows.
	rereadTurns = 8
	// turnBytes is about what one turn reads. Two origins that meet in a pack read the turns under way twice.
	turnBytes = 4 << 20
)

// A rereader does the reading of all of a store's Proofs, so that one reading serves them all. See journal/rereading.md.
//
// A Proof's call is a need, which is a set of copies. The rereader reads them in turns, each of which has neighbouring rows of one pack.
//
//   - A turn counts for every enrolled Proof that began before the pack's table was read for it, and for no other.
//   - No copy is in two turns at once.
//   - While an urgent need has copies left, no other has a turn.
//   - Otherwise the next turn is for the need that has longest gone without one that served it, and among equals for the oldest Proof's.
//     So the commits of one base follow the first of them, and a small image does not wait behind a large one.
//
// It has no goroutine but its turns. Its lock is never held during a read.
type rereader struct {
	clock atomic.Uint64 // orders the beginnings of Proofs and of readings

	mu       sync.Mutex
	enrolled map[*Proof]int // how often each is
	needs    []*need
	turns    []*turn
	dealt    uint64 // turns so far
}

// A need is a Proof's call for some copies to be read. The rereader's lock guards it until done is closed.
type need struct {
	demand
	ctx   context.Context
	proof *Proof
	table *table

	left     rowSet   // with those that are in a turn
	order    []uint32 // of the packs; those at its head may have nothing left
	backward bool     // each pack is read from its end
	opened   map[uint32]*openedPack
	served   uint64 // the last turn that had copies of it
	turns    int    // its own, under way

	unsound rowSet // those that its own turns found damaged
	err     error
	done    chan struct{}
	stop    func() bool // watching ctx
}

// A turn reads some rows of one pack.
type turn struct {
	need   *need
	from   *openedPack
	rows   *roaring.Bitmap
	cancel context.CancelFunc
}

// enrol has the turns count for a Proof, until leave.
func (r *rereader) enrol(p *Proof) (leave func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.enrolled == nil {
		r.enrolled = map[*Proof]int{}
	}
	r.enrolled[p]++
	return sync.OnceFunc(func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.enrolled[p]--
		if r.enrolled[p] == 0 {
			delete(r.enrolled, p)
		}
	})
}

// ask begins to read those of some copies that an enrolled Proof does not know. It returns nil if there are none.
func (r *rereader) ask(ctx context.Context, p *Proof, t *table, rows rowSet, d demand) *need {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, known := range p.known(d) {
		rows = rows.without(known)
	}
	if len(rows) == 0 {
		return nil
	}
	n := &need{demand: d, ctx: ctx, proof: p, table: t, left: rows, order: slices.Sorted(maps.Keys(rows)),
		opened: map[uint32]*openedPack{}, served: r.dealt, unsound: rowSet{}, done: make(chan struct{})}
	if d.dealt {
		n.order, n.backward = p.seat.arrange(n.order)
	}
	n.stop = context.AfterFunc(ctx, func() { r.change(func() {}) })
	r.needs = slices.Insert(r.needs, 0, n) // a Proof's later need is the more exact
	r.advance()
	return n
}

// wait returns once the need has nothing left or has failed, and its turns have ended.
func (n *need) wait() error {
	<-n.done
	n.stop()
	return n.err
}

// change makes a change under the lock, and then whatever follows from it.
func (r *rereader) change(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
	r.advance()
}

// advance ends the needs that are over, and begins the turns that are due. It needs mu.
func (r *rereader) advance() {
	r.needs = slices.DeleteFunc(r.needs, func(n *need) bool {
		n.err = cmp.Or(n.err, n.ctx.Err())
		over := !n.wants() && n.turns == 0
		if over {
			close(n.done)
		}
		return over
	})
	waiting := slices.DeleteFunc(slices.Clone(r.needs), func(n *need) bool { return !n.wants() })
	if slices.ContainsFunc(waiting, func(n *need) bool { return n.urgent }) {
		waiting = slices.DeleteFunc(waiting, func(n *need) bool { return !n.urgent })
		for _, t := range r.turns {
			if !t.need.urgent { // it may be yielding to guests, and keeps what it has read
				t.cancel()
			}
		}
	}
	for len(r.turns) < rereadTurns {
		slices.SortStableFunc(waiting, func(a, b *need) int {
			return cmp.Or(cmp.Compare(a.served, b.served), cmp.Compare(a.proof.began, b.proof.began))
		})
		if !slices.ContainsFunc(waiting, r.beginTurn) {
			return
		}
	}
}

func (n *need) wants() bool { return len(n.left) > 0 && n.err == nil }

// beginTurn fails if all that a need has left is in other turns. It needs mu.
func (r *rereader) beginTurn(n *need) bool {
	for len(n.order) > 0 && n.left[n.order[0]] == nil {
		delete(n.opened, n.order[0])
		n.order = n.order[1:]
	}
	for _, number := range n.order {
		rows := r.free(number, n.left[number])
		if rows.IsEmpty() {
			continue
		}
		p := n.table.packs[number]
		if n.opened[number] == nil {
			n.opened[number] = n.proof.store.openPack(n.table, p, r.clock.Add(1))
		}
		ctx, cancel := context.WithCancel(n.ctx)
		t := &turn{n, n.opened[number], someRows(rows, uint64(1+turnBytes*int64(p.rows)/p.size), n.backward), cancel}
		r.turns, r.dealt = append(r.turns, t), r.dealt+1
		n.turns++
		for _, other := range r.needs {
			if left := other.left[number]; left != nil && other.proof.began < t.from.since && left.Intersects(t.rows) {
				other.served = r.dealt
			}
		}
		go r.run(ctx, t)
		return true
	}
	return false
}

// free returns those of some rows of a pack that are in no turn. rows may be nil.
func (r *rereader) free(pack uint32, rows *roaring.Bitmap) *roaring.Bitmap {
	if rows == nil {
		return roaring.New()
	}
	rows = rows.Clone()
	for _, t := range r.turns {
		if t.from.number == pack {
			rows.AndNot(t.rows)
		}
	}
	return rows
}

// someRows cuts rows down to the first or the last few.
func someRows(rows *roaring.Bitmap, most uint64, last bool) *roaring.Bitmap {
	switch count := rows.GetCardinality(); {
	case count <= most:
	case last:
		edge, _ := rows.Select(uint32(count - most)) // there is such a row
		rows.RemoveRange(0, uint64(edge))
	default:
		edge, _ := rows.Select(uint32(most))
		rows.RemoveRange(uint64(edge), maxPackRows)
	}
	return rows
}

func (r *rereader) run(ctx context.Context, t *turn) {
	defer t.cancel()
	n := t.need
	sound, err := t.from.read(ctx, t.rows, func(ctx context.Context, bytes int) error {
		if n.proof.Yield != nil {
			n.proof.Yield(ctx, n.urgent)
		}
		if ctx.Err() == nil {
			n.proof.bytes.Add(int64(bytes))
		}
		return ctx.Err()
	})
	r.change(func() {
		r.turns = slices.DeleteFunc(r.turns, func(other *turn) bool { return other == t })
		n.turns--
		for p := range r.enrolled {
			if p.began < t.from.since && !sound.IsEmpty() {
				r.credit(p, rowSet{t.from.number: sound})
			}
		}
		if unsound := roaring.AndNot(t.rows, sound); err == nil && !unsound.IsEmpty() {
			n.unsound.addAll(rowSet{t.from.number: unsound})
			n.left.remove(n.unsound)
		} else if ctx.Err() == nil {
			n.err = cmp.Or(n.err, err)
		}
	})
}

// credit notes that some copies have been read for a Proof, and are sound. It needs mu.
func (r *rereader) credit(p *Proof, rows rowSet) {
	p.sound.addAll(rows)
	for t := range p.tellers {
		t.note(rows)
	}
	for _, n := range r.needs {
		if n.proof == p {
			n.left.remove(rows)
		}
	}
}

// remove takes time only for the packs of other.
func (s rowSet) remove(other rowSet) {
	for pack, rows := range other {
		if own := s[pack]; own != nil {
			own.AndNot(rows)
			if own.IsEmpty() {
				delete(s, pack)
			}
		}
	}
}
