package sched

import "slices"

// sweepStep is how many hosts a fetch asks in one round of a sweep. A minute of rounds then covers 2,400 hosts,
// and a read that nobody can serve costs about as much as a search of the column.
const sweepStep = 32

// sweep is the last resort: a fetch goes through the whole roster, since advertisements and routes miss many holders.
type sweep struct {
	next  int // among the row and then all hosts
	asked int // in this round
}

// nextInSweep returns nil while an origin may yet send the piece, and at the end of the round.
func (s *Scheduler) nextInSweep(f *fetch) *peer {
	mayAnswer := func(p *peer) bool {
		return p.failures == 0 && !slices.Contains(f.lacking, p) && (!p.suspect || s.now-p.suspectedAt < fetchDeadline)
	}
	if slices.ContainsFunc(s.peers.origins, mayAnswer) {
		return nil
	}
	row, all := s.view.Row(), s.view.Members()
	for f.sweep.asked < min(sweepStep, len(row)+len(all)) {
		at := f.sweep.next % (len(row) + len(all))
		f.sweep.next, f.sweep.asked = at+1, f.sweep.asked+1
		var addr string
		if at < len(row) {
			addr = row[(s.view.Position()+at)%len(row)].Addr
		} else { // each host starts beside itself, so that no one host is asked by all
			addr = all[(s.view.Number()+at-len(row))%len(all)].Addr
		}
		if addr != s.config.Self && s.worthAsking(f, s.peer(addr)) {
			return s.peer(addr)
		}
	}
	return nil
}
