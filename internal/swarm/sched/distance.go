package sched

import (
	"cmp"
	"time"
)

// nearest is the quickest answer of any of the peers that count, which neither a queue nor a few slow peers can raise.
func nearest(peers []*peer, counts func(*peer) bool) (least time.Duration) {
	for _, p := range peers {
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
		row:    nearest(s.peers.all, func(p *peer) bool { return p.inRow }),
		column: nearest(s.peers.all, func(p *peer) bool { return !p.inRow && !p.origin }),
		origin: cmp.Or(nearest(s.peers.origins, s.trusted), nearest(s.peers.origins, func(*peer) bool { return true })),
	}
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

// lineRoom is the room that a guest needs because its pieces come from afar: what its rate brings in two trips along the route,
// up to all the reads that it is promised.
func (s *Scheduler) lineRoom() int {
	return min(int(2*leastRate*s.routeDistance().Seconds()), 4*demandWindow)
}
