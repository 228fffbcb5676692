package sched

import "slices"

// sweepStep is how many hosts a fetch asks in one round of a sweep. A minute of rounds then covers 2,400 hosts,
// and a read that nobody can serve costs about as much as a search of the column.
const sweepStep = 32

// sweep is the last resort: a fetch goes through the whole roster, since advertisements and routes miss many holders.
type sweep struct {
	next  int // the step of the grid's tour
	asked int // in this round
}

// nextInSweep returns nil while an origin may yet send the piece, and at the end of the round.
func (s *Scheduler) nextInSweep(f *fetch) *peer {
	mayAnswer := func(p *peer) bool {
		return p.failures == 0 && !slices.Contains(f.lacking, p) && !s.withholds(p, f) &&
			(p.standing != suspect || s.now-p.suspectedAt < prefetchHedgeDelay)
	}
	if slices.ContainsFunc(s.peers.origins, mayAnswer) {
		return nil
	}
	for f.sweep.asked < min(sweepStep, s.view.TourLength()) {
		addr := s.view.Tour(f.sweep.next)
		f.sweep.next, f.sweep.asked = f.sweep.next+1, f.sweep.asked+1
		if addr != s.config.Self && s.worthAsking(f, s.peer(addr)) {
			return s.peer(addr)
		}
	}
	return nil
}

// withholds reports that an origin has long owed the piece, and has sent no other meanwhile. One whose disk hangs still answers pings.
func (s *Scheduler) withholds(p *peer, f *fetch) bool {
	i := f.askOf(p)
	return i >= 0 && s.now-max(f.asks[i].at, f.demandedAt, p.lastPiece) >= prefetchHedgeDelay
}
