package prefetch

import (
	"slices"

	"swarmboot/internal/piece"
	"swarmboot/internal/profile"
)

var (
	steerWindow = int(profile.Knob("WINDOW", 32))
	steerLast   = int(profile.Knob("LASTWINDOW", 32))
	steerBack   = int(profile.Knob("BACK", 0))
	rareRule    = profile.Knob("RARE", 1)
	steerRefill = profile.Knob("REFILL", 0.75)
)

// guide is a plan arranged for look-up. It never changes.
type guide struct {
	refs   []piece.Ref
	hot    int              // refs[:hot] is the hot set
	number map[uint64]int32 // by Name.Key; a collision only misleads prefetch
	tracks []track
}

type track struct {
	order  []int32
	places []int32 // places[p] is p's index in order, or -1
}

func newGuide(plan *profile.Plan) *guide {
	g := &guide{refs: make([]piece.Ref, len(plan.Pieces)), hot: plan.Hot, number: make(map[uint64]int32, len(plan.Pieces))}
	for p, planned := range plan.Pieces {
		g.refs[p], g.number[planned.Ref.Name.Key()] = planned.Ref, int32(p)
	}
	for _, order := range plan.Tracks {
		places := slices.Repeat([]int32{-1}, len(g.refs))
		for place, p := range order {
			places[p] = int32(place)
		}
		g.tracks = append(g.tracks, track{order, places})
	}
	return g
}

// steering follows one guest through a guide.
type steering struct {
	*guide
	asked []bool // by piece number: read by this guest, or prefetched for it
}

// follow appends to batch the pieces that come soon after p on any track.
func (s *steering) follow(batch []piece.Ref, p int32) []piece.Ref {
	s.asked[p] = true
	wanted := func(q int32) bool {
		return !s.asked[q] && (rareRule == 0 || int(q) < s.hot || int(p) >= s.hot)
	}
	for i, t := range s.tracks {
		place := int(t.places[p])
		if place < 0 {
			continue
		}
		window := steerWindow
		if i == len(s.tracks)-1 {
			window = steerLast
		}
		ahead := t.order[place+1 : min(place+1+window, len(t.order))]
		// Waiting until a gap comes near makes batches.
		if slices.ContainsFunc(ahead[:min(len(ahead), int(float64(window)*steerRefill))], wanted) {
			for _, q := range ahead {
				if wanted(q) {
					s.asked[q], batch = true, append(batch, s.refs[q])
				}
			}
		}
		for _, q := range t.order[max(0, place-steerBack):place] {
			if wanted(q) {
				s.asked[q], batch = true, append(batch, s.refs[q])
			}
		}
	}
	return batch
}
