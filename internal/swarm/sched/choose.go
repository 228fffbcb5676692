package sched

import (
	"cmp"
	"slices"

	"swarmboot/internal/swarm/wire"
)

// Prefetch gives up after this many rounds, whose pauses add up to about a second.
const prefetchRounds = 5

// advance makes sure that a fetch is waiting for a trusted peer, if there is one left to ask,
// or ends it if nobody wants it. Only f and the last of s.active may change places.
func (s *Scheduler) advance(f *fetch) {
	if f.wanted() && f.urgency != queued && f.retryAt == 0 && !s.hopeful(f) && s.affords(f) {
		s.askNext(f)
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
	s.noteOriginsLate(f)
	if f.retryAt != 0 && s.now >= f.retryAt {
		f.retryAt, f.tried = 0, f.tried[:0]
	}
	s.hedge(f)
	s.advance(f)
}

// askNext asks the best peer not yet tried. If there is none, a new round starts after a pause that doubles.
func (s *Scheduler) askNext(f *fetch) {
	p, mode := s.choose(f)
	for ; p != nil && p.standing == halfOpen; p, mode = s.choose(f) {
		s.ask(f, p, mode) // nobody waits for a trial
	}
	if len(f.asks) == 0 && (p == nil || f.sweep.asked > 0) {
		f.leaveFlow() // the guest's other reads may have better luck
	}
	if p != nil {
		s.ask(f, p, mode)
		return
	}
	f.retryAt = s.now + doubled(TickInterval, f.rounds, 2*readHedgeDelay)
	f.rounds, f.sweep.asked = f.rounds+1, 0
	if f.rounds >= prefetchRounds {
		f.leaveLane()
	}
}

// choose goes down the list: the row's delegate, a known holder, the rest of the route, perhaps the next root,
// the origins or a gateway, a search of the other rows, and last a sweep of all hosts.
func (s *Scheduler) choose(f *fetch) (*peer, wire.Mode) {
	if p, mode := s.shortCut(f); p != nil {
		return p, mode
	}
	key := f.ref.Route()
	if delegate := s.view.Row()[s.view.Delegate(key)].Addr; len(f.route) > 0 && f.route[0] == delegate {
		if p := s.peer(delegate); s.worthAsking(f, p) {
			return p, wire.Routed
		}
	}
	if p := s.holder(f); p != nil {
		return p, wire.Held
	}
	if p := s.firstWorthAsking(f, f.route); p != nil {
		return p, wire.Routed
	}
	if p := s.nextRoot(f); p != nil {
		return p, wire.Held
	}
	if p := s.gateway(f); p != nil {
		return p, wire.Insist
	}
	if p := s.origin(f, !f.awaitsOrigin() && !s.hopeful(f)); p != nil && f.insist {
		return p, wire.Insist
	} else if p != nil {
		return p, wire.Routed
	}
	if len(f.readers) == 0 || s.countsOnGateway(f) {
		return nil, 0
	}
	if p := s.firstWorthAsking(f, s.counterparts); p != nil { // each knows what its row holds
		return p, wire.Held
	}
	return s.nextInSweep(f), wire.Held
}

func (s *Scheduler) worthAsking(f *fetch, p *peer) bool {
	return p != nil && s.askable(p) && f.untried(p)
}

func (f *fetch) untried(p *peer) bool { return !slices.Contains(f.tried, p) && f.askOf(p) < 0 }

func (s *Scheduler) firstWorthAsking(f *fetch, addrs []string) *peer {
	for _, addr := range addrs {
		if p := s.peer(addr); s.worthAsking(f, p) {
			return p
		}
	}
	return nil
}

// holder returns a host that is said to hold the piece.
func (s *Scheduler) holder(f *fetch) *peer {
	for _, p := range s.advertisers(f.ref.Name) {
		if s.worthAsking(f, p) && !s.spared(p.addr) {
			return p
		}
	}
	if f.lead == "" || f.lead == s.config.Self || s.spared(f.lead) {
		return nil
	}
	if s.peers.byAddr[f.lead] == nil && s.strangers() >= maxStrangers && slices.ContainsFunc(s.peers.origins, s.trusted) {
		return nil
	}
	return s.firstWorthAsking(f, []string{f.lead})
}

// spared reports whether a host is out of service, and an origin can take its place.
func (s *Scheduler) spared(addr string) bool {
	return s.view.IsDown(addr) && slices.ContainsFunc(s.peers.origins, s.trusted)
}

// origin returns a trusted origin that has not been asked, in the order that every host uses for this
// piece, but backed-up ones last at their site, and shunned ones last of all.
// If there is none and anyWillDo, it returns one that is merely linked.
func (s *Scheduler) origin(f *fetch, anyWillDo bool) *peer {
	var backedUp, shunned, lastResort *peer
	for n := range s.peers.origins {
		switch p := s.nthOrigin(f, n); {
		case s.worthAsking(f, p) && !s.shunned(p):
			if !s.backedUp(p) && (backedUp == nil || backedUp.far == p.far) {
				return p
			}
			backedUp = cmp.Or(backedUp, p)
		case s.worthAsking(f, p):
			shunned = cmp.Or(shunned, p)
		case anyWillDo && p.state == linked && f.untried(p):
			lastResort = cmp.Or(lastResort, p)
		}
	}
	return cmp.Or(backedUp, shunned, lastResort)
}
