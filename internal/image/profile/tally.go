package profile

import (
	"cmp"
	"slices"

	"swarmboot/internal/image/piece"
)

// manyBoots is the number of boots from which a piece that only one of them read is taken to be private.
const manyBoots = 8

// tally counts the boots that read each piece. Pieces are numbered by their mean place in those boots.
type tally struct {
	refs   []piece.Ref
	counts []int
	boots  [][]int32 // each boot's pieces, without repeats
	places [][]int32 // places[b][p] is p's index in boots[b], or -1
	number map[piece.Name]int32
}

func newTally(l *layout, paths []path) *tally {
	type seen struct {
		ref                     piece.Ref
		count, places, lastBoot int
	}
	var all []*seen
	byName := map[piece.Name]*seen{}
	for b, path := range paths {
		for place, at := range path {
			ref := l.entries[at].Ref
			s := byName[ref.Name]
			if s == nil {
				s = &seen{ref: ref, lastBoot: -1}
				byName[ref.Name], all = s, append(all, s)
			}
			if s.lastBoot != b {
				s.count, s.places, s.lastBoot = s.count+1, s.places+place, b
			}
		}
	}
	// Half of a plan's room is left for index pages.
	for least := 1 + min(1, len(paths)/manyBoots); ; least++ {
		all = slices.DeleteFunc(all, func(s *seen) bool { return s.count < least })
		if len(all) <= maxPlanPieces/2 {
			break
		}
	}
	slices.SortStableFunc(all, func(a, b *seen) int { return cmp.Compare(a.places*b.count, b.places*a.count) })

	t := &tally{number: make(map[piece.Name]int32, len(all))}
	for p, s := range all {
		t.refs, t.counts, t.number[s.ref.Name] = append(t.refs, s.ref), append(t.counts, s.count), int32(p)
	}
	for _, path := range paths {
		var boot []int32
		places := slices.Repeat([]int32{-1}, len(all))
		for _, at := range path {
			if p, ok := t.number[l.entries[at].Ref.Name]; ok && places[p] < 0 {
				places[p], boot = int32(len(boot)), append(boot, p)
			}
		}
		t.boots, t.places = append(t.boots, boot), append(t.places, places)
	}
	return t
}

// hot reports whether most boots read p.
func (t *tally) hot(p int32) bool { return 2*t.counts[p] > len(t.boots) }
