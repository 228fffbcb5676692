package prefetch

import (
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
)

// These beat a window of 32 by a second, because requests travel in fewer messages. See journal/cpu.md.
const (
	steerWindow = 96 // pieces ahead of a guest: about 2.4 MB stored, or 30 ms of its reading
	steerRefill = 48 // nothing is asked for until a piece this near is wanted, which makes batches
)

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
	asked []bool // by place: read by this guest, or prefetched for it
}

// follow appends to batch what comes soon after the piece at place. Only a rare piece leads to rare ones.
func (s *steering) follow(batch []piece.Ref, place int) []piece.Ref {
	s.asked[place] = true
	for next := place + 1; next < min(place+1+steerWindow, len(s.order)); next++ {
		if len(batch) == 0 && next > place+steerRefill {
			break
		}
		if !s.asked[next] && (s.isHot[next] || !s.isHot[place]) {
			s.asked[next], batch = true, append(batch, s.order[next])
		}
	}
	return batch
}
