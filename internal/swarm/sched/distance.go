package sched

import (
	"cmp"
	"time"
)

// nearest is the quickest answer of any of the peers that count, which neither a queue nor a few slow peers can raise.
func (s *Scheduler) nearest(counts func(*peer) bool) (least time.Duration) {
	for _, p := range s.peers.all {
		if trip := p.path.Shortest(); trip != 0 && counts(p) && (least == 0 || trip < least) {
			least = trip
		}
	}
	return least
}

// distances are the round trips of a route's three hops, with no queue.
type distances struct{ row, column, origin time.Duration }

func (s *Scheduler) measureDistances() {
	s.distances = distances{
		row:    s.nearest(func(p *peer) bool { return p.inRow }),
		column: s.nearest(func(p *peer) bool { return !p.inRow && !p.origin }),
		origin: cmp.Or(s.nearest(s.isServingOrigin), s.nearest(isOrigin)),
	}
}

// isServingOrigin leaves out one that has failed, or has just lacked a piece. It may be near, while the pieces come from afar.
func (s *Scheduler) isServingOrigin(p *peer) bool {
	return p.origin && s.trusted(p) && s.now-p.lackedAt > queueMemory
}

// distanceTo goes by the nearest peer of p's kind, so that one which was slow from the start has no excuse.
func (s *Scheduler) distanceTo(p *peer) time.Duration {
	switch {
	case p.origin:
		return s.beyondSite(s.distances.origin)
	case p.inRow:
		return s.beyondSite(s.distances.row)
	default:
		return s.beyondSite(s.distances.column)
	}
}

// Distance is routeDistance with the short trips too.
func (s *Scheduler) Distance() time.Duration {
	return s.distances.row + s.distances.column + s.distances.origin
}

// routeDistance is the least time that a piece takes to come from an origin through both relays.
func (s *Scheduler) routeDistance() time.Duration {
	return s.beyondSite(s.distances.row) + s.beyondSite(s.distances.column) + s.beyondSite(s.distances.origin)
}

// beyondSite leaves out a trip that is within one site, or that the wait for a processor explains. Every limit allows for those.
func (s *Scheduler) beyondSite(trip time.Duration) time.Duration {
	if trip < prompt/10+s.slack {
		return 0
	}
	return trip
}
