package profile

import (
	"cmp"
	"slices"
)

var (
	voteReach     = int(Knob("REACH", 16))
	voteDecay     = Knob("DECAY", 0.7)
	voteFloor     = Knob("FLOOR", 0.02)
	bulkOrder     = Knob("BULK", 2)
	surpriseReach = int32(Knob("SREACH", 16))
	surpriseGain  = Knob("SGAIN", 8)
)

// merged is one order of all pieces that keeps the runs on which the boots agree. Each piece
// placed votes for those that follow it in each boot, and the votes fade.
func (t *tally) merged() []int32 {
	order := make([]int32, 0, len(t.refs))
	placed, votes := make([]bool, len(t.refs)), make([]float64, len(t.refs))
	var candidates []int32
	for earliest := int32(0); len(order) < len(t.refs); {
		best, kept := int32(-1), candidates[:0]
		for _, c := range candidates {
			if votes[c] *= voteDecay; placed[c] || votes[c] < voteFloor {
				votes[c] = 0
				continue
			}
			if kept = append(kept, c); best < 0 || votes[c] > votes[best] {
				best = c
			}
		}
		if candidates = kept; best < 0 {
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

// bulk is the order in which to fetch the hot set.
func (t *tally) bulk(merged []int32) []int32 {
	order := slices.DeleteFunc(slices.Clone(merged), func(p int32) bool { return !t.hot(p) })
	due := make([]float64, len(t.refs))
	for _, p := range order {
		first := int32(1 << 30)
		for _, places := range t.places {
			if places[p] >= 0 {
				first = min(first, places[p])
			}
		}
		switch bulkOrder {
		case 0: // merged order
		case 1: // mean place
			due[p] = float64(p)
		default: // earliest place
			due[p] = float64(first)
		}
	}
	if bulkOrder >= 3 {
		// A piece that a boot reached with none of its predecessors just before is one that steering misses.
		for i, p := range order {
			if bulkOrder == 4 {
				due[p] = float64(p)
			}
			if bulkOrder == 5 {
				due[p] = float64(i)
			}
			surprises := 0
			for _, places := range t.places {
				foreseen := func(q int32) bool {
					return places[q] >= 0 && places[q] < places[p]-surpriseReach/4 && places[q] > places[p]-4*surpriseReach
				}
				if places[p] >= 0 && !slices.ContainsFunc(order[max(0, i-int(surpriseReach)):i], foreseen) {
					surprises++
				}
			}
			due[p] /= 1 + surpriseGain*float64(surprises)/float64(t.counts[p])
		}
	}
	slices.SortStableFunc(order, func(a, b int32) int { return cmp.Compare(due[a], due[b]) })
	return order
}
