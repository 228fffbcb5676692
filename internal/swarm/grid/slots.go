package grid

import "math"

// slots is the number of parts into which the keys are hashed. It never changes, so no key changes its slot.
// More slots would give hosts more links, and fewer would give them less equal shares.
const slots = 1024

// slotOf returns the slot whose delegate is the given choice for a key.
func slotOf(key uint64, choice int) int { return int(mix(key+golden*uint64(choice+1)) % slots) }

// player is a host among which slots are dealt.
type player struct {
	seed   uint64
	weight int // 0, or a divisor of fullWeight
}

// deal gives each slot to one host of a row.
type deal struct {
	owner [slots]uint16
	held  []int // how many slots each host has
}

// dealSlots has the hosts draw in turn, each from a sequence of its own, and as often as its weight says. A host takes the slot that it
// draws if that is free, until it has its quota. The sequences never change, so when one host comes or goes the others keep most of their slots.
// This is Maglev hashing (Eisenbud and others, 2016), except that a host loses its turn on a taken slot, which moves fewer.
func dealSlots(players []player) *deal {
	d, total, spare := &deal{held: make([]int, len(players))}, 0, 0
	for _, p := range players {
		if p.weight > 0 {
			total, spare = total+p.weight, spare+spareSlots
		}
	}
	quotas := make([]int, len(players))
	for i, p := range players { // each is rounded in its own way, so that they do not all change at once
		quotas[i] = ((slots+spare)*p.weight + int(p.seed>>56)*total/256) / total
	}
	var taken [slots]bool
	for turn, free := 1, slots; free > 0; turn++ {
		for i, p := range players {
			if turn*p.weight%fullWeight != 0 || d.held[i] == quotas[i] {
				continue
			}
			if slot := slotOf(p.seed, turn*p.weight/fullWeight); !taken[slot] {
				taken[slot], d.owner[slot] = true, uint16(i)
				d.held[i]++
				free--
			}
		}
	}
	return d
}

// spareSlots is by how much a host's quota exceeds its exact share, on average. With less, a host's joining
// moves more of the others' slots, and with more, the busiest host has more to send. See journal/slots.md.
const spareSlots = 3

// candidate is a row or a pod that may be chosen to fetch a slot's pieces for others.
type candidate struct {
	seed   uint64
	weight int   // the sum of its hosts'
	mbit   int   // its pace
	deal   *deal // nil for a pod of several rows, whose hosts are so many that few get more than one slot
}

// choices is how many candidates an election names for each slot, so that everyone agrees on the alternates.
const choices = 3

// election has the indexes of each slot's candidates, best first. With fewer candidates than choices, the tail means nothing.
type election [slots][choices]uint16

// unopposed is every election with one candidate.
var unopposed = new(election)

// elect ranks the candidates for each slot by weighted rendezvous hashing with bounded loads: a candidate comes
// last if its host for the slot has already won its quota.
func elect(candidates []candidate) *election {
	if len(candidates) <= 1 { // there are none at a site whose hosts are all down
		return unopposed
	}
	runners := newRunners(candidates)
	e := new(election)
	for slot := range e {
		scores := [choices]float64{math.Inf(1), math.Inf(1), math.Inf(1)}
		for i := range runners {
			score, index := runners[i].score(slot), uint16(i)
			for place := 0; place < choices && score < scores[choices-1]; place++ {
				if score < scores[place] {
					scores[place], score = score, scores[place]
					e[slot][place], index = index, e[slot][place]
				}
			}
		}
		runners[e[slot][0]].win(slot)
	}
	return e
}

// runner is a candidate during an election.
type runner struct {
	candidate
	part float64 // of the slots, that it should win
	room []int   // how many more each of its hosts may win
}

func newRunners(candidates []candidate) []runner {
	speeds := make([]int, len(candidates))
	for i, c := range candidates {
		speeds[i] = c.mbit
	}
	// Each candidate's pace is backed by several hosts already, so one of a few candidates may set the pace of all.
	mbit := pace(speeds, len(candidates)/4+1)
	runners, total := make([]runner, len(candidates)), 0.0
	for i, c := range candidates {
		runners[i] = runner{candidate: c, part: float64(c.weight * weigh(c.mbit, mbit))}
		total += runners[i].part
	}
	for i := range runners {
		r := &runners[i]
		r.part /= total
		if r.deal != nil {
			for _, held := range r.deal.held {
				r.room = append(r.room, int(math.Round(float64(held)*r.part))+1)
			}
		}
	}
	return runners
}

// score is least for the best. A candidate that is too slow to win still has its place among the alternates.
func (r *runner) score(slot int) float64 {
	const full, tooSlow = 1 << 30, 1 << 31
	switch draw := float64(mix(r.seed+golden*uint64(slot))>>44) / (1 << 20); {
	case r.part == 0:
		return tooSlow + draw
	case r.deal != nil && r.room[r.deal.owner[slot]] <= 0:
		return full + draw/r.part
	default:
		return draw / r.part
	}
}

func (r *runner) win(slot int) {
	if r.deal != nil {
		r.room[r.deal.owner[slot]]--
	}
}
