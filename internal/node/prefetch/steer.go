package prefetch

import (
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

// stripePieces of a plan's order share a stripe. Such stripes are even, unlike those of index.Entry.
const stripePieces = 32

// guide is a plan arranged for look-up. It never changes.
type guide struct {
	order  []piece.Ref      // as guests are likely to read
	isHot  []bool           // by place in order
	places map[uint64]int32 // by Name.Key; a collision only misleads prefetch
	hot    []piece.Ref      // as they should be fetched
}

func newGuide(plan *profile.Plan) *guide {
	n := len(plan.Pieces)
	g := &guide{order: make([]piece.Ref, n), isHot: make([]bool, n), places: make(map[uint64]int32, n), hot: make([]piece.Ref, len(plan.Hot))}
	for place, planned := range plan.Pieces {
		planned.Ref.Stripe = uint32(1+place/stripePieces) << 1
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
}

// follow appends to batch what comes soon after the piece at place. Only a rare piece leads to rare ones.
func (s *steering) follow(batch []piece.Ref, place int) []piece.Ref {
	window := s.after(place)
	for next := place + 1; next < min(place+1+int(window), len(s.order)); next++ {
		if len(batch) == 0 && next > place+int(window)/2 {
			break
		}
		if s.windows[next] == 0 && (s.isHot[next] || !s.isHot[place]) {
			s.windows[next], batch = window, append(batch, s.order[next])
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
