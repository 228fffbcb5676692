package grid

import "slices"

// fullWeight is the weight of a host that keeps its row's pace. Nobody has more.
const fullWeight = 4

// backers is how many of n hosts must be as fast as their pace. It is more than the tenth that may be faulty, and never one alone.
// From six hosts on it is at least three, so two that overstate their speeds never get three times their equal shares.
func backers(n int) int { return max(2, min(3, n/2), n/10+1) }

// pace returns the highest speed that so many have reached, or 0 if fewer are known.
func pace(speeds []int, backers int) int {
	if len(speeds) < backers {
		return 0
	}
	return slices.Sorted(slices.Values(speeds))[len(speeds)-backers]
}

// weigh compares a speed with the pace. The steps are wide, so that the errors of measuring seldom move a share.
// A speed that is not known counts as the pace.
func weigh(mbit, pace int) int {
	switch {
	case mbit <= 0 || mbit > pace/2:
		return fullWeight
	case mbit > pace/3:
		return fullWeight / 2
	case mbit > pace/7:
		return fullWeight / 4
	default: // it would add little, and each piece that it relayed would queue behind its own guests'
		return 0
	}
}

// excusesEmptyHosts reports whether three quarters of a row are stocked and up. Those then have at most a third more to send.
func excusesEmptyHosts(row []Member) bool {
	stocked := 0
	for _, m := range row {
		if m.Stock == Stocked && !m.Down {
			stocked++
		}
	}
	return 4*stocked >= 3*len(row)
}
