package prefetch

import (
	"sync/atomic"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
)

// A window is how many pieces are prefetched ahead of a guest. It starts small wherever the guest enters an order, and doubles as the guest
// keeps to it. A stray read that lands in a plan would otherwise make megabytes urgent that nobody needs yet. See journal/slow-start.md.
// Nothing is asked for until a piece in the nearer half of the window is wanted, which makes batches.
const (
	firstWindow = 8
	steerWindow = 96 // the largest: about 2.4 MB stored, or 30 ms of a guest's reading
)

// stripePieces of a plan's order share a stripe.
const stripePieces = 32

// steeredFor is how long a piece that was prefetched for one guest counts as prefetched for all of the host's. It is soon forgotten,
// since the piece may be dropped with that guest, or from memory.
const steeredFor = 500 * time.Millisecond

// guide is a plan arranged for look-up. Only steered ever changes.
type guide struct {
	order  []piece.Ref      // as guests are likely to read
	isHot  []bool           // by place in order
	places map[uint64]int32 // by Name.Key; a collision only misleads prefetch
	hot    []piece.Ref      // as they should be fetched

	made    time.Time
	steered []atomic.Int64 // by place: until how long after made the piece needs no more steering
}

func newGuide(plan *profile.Plan) *guide {
	n := len(plan.Pieces)
	g := &guide{order: make([]piece.Ref, n), isHot: make([]bool, n), places: make(map[uint64]int32, n), hot: make([]piece.Ref, len(plan.Hot))}
	g.made, g.steered = time.Now(), make([]atomic.Int64, n)
	for place, planned := range plan.Pieces {
		planned.Ref.Stripe = uint32(1 + place/stripePieces)
		g.order[place], g.places[planned.Ref.Name.Key()] = planned.Ref, int32(place)
	}
	for i, place := range plan.Hot {
		g.hot[i], g.isHot[place] = g.order[place], true
	}
	return g
}

// steering follows one guest through a guide.
type steering struct {
	*guide
	windows
	latest int // the place of the latest piece that the guide had
}

// placeOf looks first where a guest that keeps to the order would be, since a look-up in a large map waits for memory.
func (s *steering) placeOf(name piece.Name) (place int, planned bool) {
	if next := s.latest + 1; next < len(s.order) && s.order[next].Name == name {
		s.latest = next
		return next, true
	}
	found, planned := s.places[name.Key()]
	if planned {
		s.latest = int(found)
	}
	return int(found), planned
}

// follow appends to batch what comes soon after the piece at place, unless another guest has just led there. Only a rare piece leads to rare ones.
func (s *steering) follow(batch []piece.Ref, place int, now time.Time) []piece.Ref {
	window, wanted, age := s.after(place), false, now.Sub(s.made)
	for next := place + 1; next < min(place+1+int(window), len(s.order)); next++ {
		if !wanted && next > place+int(window)/2 {
			break
		}
		if s.windows[next] != 0 || !s.isHot[next] && s.isHot[place] {
			continue
		}
		s.windows[next], wanted = window, true
		if s.steered[next].Load() <= int64(age) {
			s.steered[next].Store(int64(age + steeredFor))
			batch = append(batch, s.order[next])
		}
	}
	return batch
}

// windows has, for each place in an order, the window in which the piece was prefetched for one guest.
// It is 0 if the guest has neither read the piece nor had it prefetched.
type windows []uint8

// after notes a read, and returns how many pieces should follow it.
func (w windows) after(place int) uint8 {
	w[place] = max(w[place], firstWindow/2)
	return min(2*w[place], steerWindow)
}
