package profile

import (
	"cmp"
	"math"
	"slices"
)

const (
	voteReach = 16   // how many of its followers in a boot a piece votes for
	voteDecay = 0.7  // what is left of a vote after each piece placed
	voteFloor = 0.02 // below this a candidate is dropped
)

// merged is one order of all pieces that keeps the runs on which the boots agree. Each piece
// placed votes for those that follow it in each boot, and the votes fade. That separates
// programs that one boot happened to run side by side.
func (t *tally) merged() []int32 {
	order := make([]int32, 0, len(t.refs))
	placed, votes := make([]bool, len(t.refs)), make([]float64, len(t.refs))
	var candidates []int32
	for earliest := int32(0); len(order) < len(t.refs); {
		best, kept := int32(-1), candidates[:0]
		for _, c := range candidates {
			votes[c] *= voteDecay
			if placed[c] || votes[c] < voteFloor {
				votes[c] = 0
				continue
			}
			kept = append(kept, c)
			if best < 0 || votes[c] > votes[best] {
				best = c
			}
		}
		candidates = kept
		if best < 0 {
			for placed[earliest] {
				earliest++
			}
			best = earliest
		}
		order, placed[best] = append(order, best), true
		for b, boot := range t.boots {
			place := int(t.places[b][best])
			if place < 0 {
				continue
			}
			for distance, c := range boot[place+1 : min(place+1+voteReach, len(boot))] {
				if placed[c] {
					continue
				}
				if votes[c] == 0 {
					candidates = append(candidates, c)
				}
				votes[c] += 1 / float64((distance+1)*max(t.counts[best], t.counts[c]))
			}
		}
	}
	return order
}

// bulk is the hot set, each piece as early as any boot read it.
func (t *tally) bulk(merged []int32) []int32 {
	earliest := slices.Repeat([]int{math.MaxInt}, len(t.refs))
	for _, boot := range t.boots {
		for place, p := range boot {
			earliest[p] = min(earliest[p], place)
		}
	}
	hot := slices.DeleteFunc(slices.Clone(merged), func(p int32) bool { return !t.hot(p) })
	slices.SortStableFunc(hot, func(a, b int32) int { return cmp.Compare(earliest[a], earliest[b]) })
	return hot
}
