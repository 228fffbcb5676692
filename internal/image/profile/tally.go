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
	refs    []piece.Ref
	counts  []int
	boots   [][]int32 // each boot's pieces, without repeats
	places  [][]int32 // places[b][p] is p's index in boots[b], or -1
	pieceAt []int32   // for each site, its piece, or -1 if that is left out
}

// readership is who read a piece, at any of its sites.
type readership struct {
	site            int32 // the piece's first
	count, lastBoot int32
	places          int64 // the sum of its places in those boots
}

func newTally(refs []piece.Ref, paths []path) *tally {
	first := firstSites(refs)
	all := make([]readership, len(refs))
	for b, path := range paths {
		for place, site := range path {
			if r := &all[first[site]]; r.count == 0 || r.lastBoot != int32(b) {
				*r = readership{first[site], r.count + 1, int32(b), r.places + int64(place)}
			}
		}
	}
	// Half of a plan's room is left for index pages.
	for least := int32(1 + min(1, len(paths)/manyBoots)); ; least++ {
		all = slices.DeleteFunc(all, func(r readership) bool { return r.count < least })
		if len(all) <= maxPlanPieces/2 {
			break
		}
	}
	slices.SortFunc(all, func(a, b readership) int {
		return cmp.Or(cmp.Compare(a.places*int64(b.count), b.places*int64(a.count)), cmp.Compare(a.site, b.site))
	})

	t := &tally{refs: make([]piece.Ref, len(all)), counts: make([]int, len(all)), pieceAt: slices.Repeat([]int32{-1}, len(refs))}
	for p, r := range all {
		t.refs[p], t.counts[p], t.pieceAt[r.site] = refs[r.site], int(r.count), int32(p)
	}
	for site := range refs {
		t.pieceAt[site] = t.pieceAt[first[site]]
	}
	for _, path := range paths {
		t.add(path)
	}
	return t
}

// firstSites gives, for each site, the first that has the same piece.
func firstSites(refs []piece.Ref) []int32 {
	first, byName := make([]int32, len(refs)), make(map[piece.Name]int32, len(refs))
	for site, ref := range refs {
		at, known := byName[ref.Name]
		if !known {
			at, byName[ref.Name] = int32(site), int32(site)
		}
		first[site] = at
	}
	return first
}

// add overwrites the path.
func (t *tally) add(sites path) {
	boot, places := sites[:0], slices.Repeat([]int32{-1}, len(t.refs))
	for _, site := range sites {
		if p := t.pieceAt[site]; p >= 0 && places[p] < 0 {
			places[p], boot = int32(len(boot)), append(boot, p)
		}
	}
	t.boots, t.places = append(t.boots, boot), append(t.places, places)
}

// hot reports whether most boots read p.
func (t *tally) hot(p int32) bool { return 2*t.counts[p] > len(t.boots) }
