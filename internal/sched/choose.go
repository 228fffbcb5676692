package sched

import (
	"slices"
	"time"

	"swarmboot/internal/piece"
	"swarmboot/internal/wire"
)

const (
	// A request to a peer that seems well is hedged after this long.
	demandHedge, prefetchHedge = 200 * time.Millisecond, 3 * time.Second
	// Hedges have a budget, or under overload they would become the storm.
	maxHedges, hedgesPerTick = 32, 1
	// A guest's read goes to an origin after insistAfter, whatever the budget says,
	// and to another every insistEvery.
	insistAfter, insistEvery = 800 * time.Millisecond, 500 * time.Millisecond
	// A holder that a busy origin named is waited for this long before that origin is asked again.
	holderPatience = 600 * time.Millisecond
	// When nobody is left to ask, a new round starts after a pause that doubles.
	minRetry, maxRetry = 50 * time.Millisecond, 800 * time.Millisecond
	// Prefetch gives up after this many rounds.
	prefetchRounds = 5
)

func hedgeAfter(urgency piece.Urgency) time.Duration {
	if urgency == piece.Demand {
		return demandHedge
	}
	return prefetchHedge
}

// advance makes sure that a fetch is waiting for a trusted peer, if there is one left to ask,
// or ends it if nobody wants it. Only f and the last of s.active may change places.
func (s *Scheduler) advance(f *fetch) {
	if f.wanted() && f.retryAt == 0 && !s.hopeful(f) && !s.askNext(f) {
		f.retryAt = s.now + min(maxRetry, minRetry<<min(f.rounds, 10))
		if f.rounds++; f.rounds >= prefetchRounds {
			f.leaveLane()
		}
	}
	s.dismissWaiters(f)
	if !f.wanted() {
		s.finish(f)
	}
}

func (f *fetch) wanted() bool { return len(f.readers) > 0 || len(f.waiters) > 0 || f.lane != nil }

func (s *Scheduler) hopeful(f *fetch) bool {
	return slices.ContainsFunc(f.asks, func(a ask) bool { return s.trusted(a.peer) })
}

// review does what time has made due for one fetch.
func (s *Scheduler) review(f *fetch) {
	s.dismissReaders(f)
	for _, a := range f.asks {
		if s.now-a.at >= probeAfter {
			s.probe(a.peer)
		}
	}
	if f.insistAt != 0 && !s.hopeful(f) {
		s.reconsider()
	}
	if f.retryAt != 0 && s.now >= f.retryAt {
		f.retryAt, f.tried = 0, f.tried[:0]
	}
	switch {
	case f.insistAt != 0 && s.now >= f.insistAt:
		f.insistAt = s.now + insistEvery
		s.insist(f)
	case s.now >= f.hedgeAt && s.hedges >= 1 && s.hopeful(f):
		f.hedgeAt = s.now + hedgeAfter(f.urgency)
		if s.askNext(f) {
			s.hedges--
		}
	}
	s.advance(f)
}

// askNext asks the best peer not yet tried, and reports whether there was one.
func (s *Scheduler) askNext(f *fetch) bool {
	p, mode := s.choose(f)
	if p != nil {
		s.ask(f, p, mode)
	}
	return p != nil
}

// choose goes down the list: the row's delegate, a known holder, the rest of the route,
// the origins, and last a search of the other rows, which moves up if no origin can be reached.
func (s *Scheduler) choose(f *fetch) (*peer, wire.Mode) {
	key := f.ref.Name.Key()
	if delegate := s.view.Row()[s.view.Delegate(key)].Addr; len(f.route) > 0 && f.route[0] == delegate {
		if p := s.peer(delegate); s.worthAsking(f, p) {
			return p, wire.Routed
		}
	}
	if p := s.holder(f); p != nil {
		return p, wire.Held
	}
	if len(f.readers) > 0 && !slices.ContainsFunc(s.peers.origins, func(p *peer) bool { return p.failures == 0 }) {
		if p := s.search(f); p != nil {
			return p, wire.Held
		}
	}
	if p := s.firstWorthAsking(f, f.route); p != nil {
		return p, wire.Routed
	}
	if p := s.origin(f); p != nil && f.insist {
		return p, wire.Insist
	} else if p != nil {
		return p, wire.Routed
	}
	if len(f.readers) > 0 && !s.hopeful(f) {
		return s.search(f), wire.Held
	}
	return nil, 0
}

func (s *Scheduler) worthAsking(f *fetch, p *peer) bool {
	return p != nil && s.trusted(p) && !slices.Contains(f.tried, p) && f.askOf(p) < 0
}

func (s *Scheduler) firstWorthAsking(f *fetch, addrs []string) *peer {
	for _, addr := range addrs {
		if p := s.peer(addr); s.worthAsking(f, p) {
			return p
		}
	}
	return nil
}

// search returns a host of another row, which knows what its row holds. Hosts on the route are
// left to be asked in the usual way, since they may be able to reach an origin.
func (s *Scheduler) search(f *fetch) *peer {
	for _, addr := range s.column {
		if p := s.peer(addr); s.worthAsking(f, p) && !slices.Contains(f.route, addr) {
			return p
		}
	}
	return nil
}

// holder returns a host that is said to hold the piece.
func (s *Scheduler) holder(f *fetch) *peer {
	for _, p := range s.advertisers(f.ref.Name) {
		if s.worthAsking(f, p) {
			return p
		}
	}
	if f.lead == "" || f.lead == s.config.Self {
		return nil
	}
	return s.firstWorthAsking(f, []string{f.lead})
}

// origin returns the origin to ask. An origin whose link is busy is waited for. One that is not
// trusted is asked only by a fetch that is waiting for no other origin.
func (s *Scheduler) origin(f *fetch) *peer {
	var lastResort *peer
	waiting := false
	for _, a := range f.asks {
		if s.trusted(a.peer) && (a.peer.origin && !s.withholds(f, a) || s.awaitsCopy(f, a)) {
			return nil
		}
		waiting = waiting || a.peer.origin
	}
	for p := range s.originsFor(f) {
		if s.worthAsking(f, p) {
			return p
		}
		if lastResort == nil && !waiting && p.state == linked && !slices.Contains(f.tried, p) {
			lastResort = p
		}
	}
	return lastResort
}

// awaitsCopy reports that a request is to the host that an origin named, and that this host's
// own copy may still be queued on a busy origin's link.
func (s *Scheduler) awaitsCopy(f *fetch, a ask) bool {
	return f.insist && a.peer.addr == f.lead && s.now-a.at < holderPatience &&
		slices.ContainsFunc(s.peers.origins, func(p *peer) bool { return s.delay(p) >= probeAfter })
}

// withholds reports that an origin has not sent a piece that a guest waits for, though its link is
// clear and it has sent nothing else.
func (s *Scheduler) withholds(f *fetch, a ask) bool {
	return f.urgency == piece.Demand && s.now-max(a.at, a.peer.lastPiece) >= demandHedge && s.delay(a.peer) < probeAfter
}

// originsFor yields the origins in the order that every host uses for this piece.
func (s *Scheduler) originsFor(f *fetch) func(func(*peer) bool) {
	return func(yield func(*peer) bool) {
		origins := s.peers.origins
		for i := range origins {
			if !yield(origins[(f.ref.Name.Key()+uint64(i))%uint64(len(origins))]) {
				return
			}
		}
	}
}

// insist asks one more origin for a read that has waited too long, a trusted one if possible.
func (s *Scheduler) insist(f *fetch) {
	var best *peer
	for p := range s.originsFor(f) {
		if p.state == linked && f.askOf(p) < 0 && (best == nil || s.trusted(p) && !s.trusted(best)) {
			best = p
		}
	}
	first := !f.overdue
	f.overdue = true
	switch {
	case best == nil:
	case first && s.delay(best) >= probeAfter:
		s.ask(f, best, wire.Routed) // a second copy would only lengthen its queue, so it may still refuse
	default:
		f.insist = true
		s.ask(f, best, wire.Insist)
	}
}
