package prefetch

import (
	"sync"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
)

// runs is a host's copy of the live profile's order: chains of pieces that guests have read one after another.
// It only grows, and is safe for concurrent use.
type runs struct {
	mu     sync.RWMutex
	pieces []piece.Ref
	next   []uint32          // by place in pieces; 0 ends a run
	places map[uint64]uint32 // by Name.Key
}

func newRuns() *runs { return &runs{places: map[uint64]uint32{}} }

// extend takes the pieces and links of a profile.News.
func (r *runs) extend(refs []piece.Ref, back []uint32) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(back) != len(refs) || len(r.pieces)+len(refs) > profile.MaxBootPieces {
		return errBadNews
	}
	for i, ref := range refs {
		place := uint32(len(r.pieces))
		r.pieces, r.next, r.places[ref.Name.Key()] = append(r.pieces, ref), append(r.next, 0), place
		if back[i] > 0 && back[i] <= place {
			r.next[place-back[i]] = place
		}
	}
	return nil
}

// tracking follows one guest through runs.
type tracking struct {
	*runs
	windows
}

// follow appends to batch what comes soon after a piece, and reports whether the piece is in a run that goes on.
func (t *tracking) follow(batch []piece.Ref, name piece.Name) ([]piece.Ref, bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	place, listed := t.places[name.Key()]
	if !listed {
		return batch, false
	}
	t.windows = append(t.windows, make([]uint8, len(t.pieces)-len(t.windows))...)
	window := t.after(int(place))
	for ahead, next := uint8(0), t.next[place]; ahead < window && next != 0; ahead, next = ahead+1, t.next[next] {
		if len(batch) == 0 && ahead >= window/2 { // waiting until a piece this near is wanted makes batches
			break
		}
		if t.windows[next] == 0 {
			t.windows[next], batch = window, append(batch, t.pieces[next])
		}
	}
	return batch, t.next[place] != 0
}
