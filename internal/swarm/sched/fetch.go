package sched

import (
	"math"
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/grid"
	"swarmboot/internal/swarm/wire"
)

// fetch is this host's one attempt to get a piece, shared by everyone who wants it.
// It lasts while it has a reader, a waiter or a lane.
type fetch struct {
	ref      piece.Ref
	urgency  piece.Urgency // the most pressing that anyone has asked for
	position int           // in Scheduler.active

	guest      wire.Guest // who first demanded it
	demandedAt time.Duration

	readers     []reader // on this host
	waiters     []waiter // on other hosts
	lane        *lane    // set if prefetch started it
	speculative bool     // and did so as speculative prefetch
	flow        *flow    // set if it counts toward a guest's share

	rank    grid.Rank // fixed, and below that of every routed waiter
	route   []string
	asks    []ask
	tried   []*peer // asked in this round
	lead    string  // a host that someone said holds the piece
	lacking []*peer // the origins that have no good copy
	insist  bool    // an origin has already pointed elsewhere

	started    time.Duration
	askedAt    time.Duration // when this round's first request left
	since      time.Duration // when the read began, or else the fetch
	guestWaits bool          // on this host
	retryAt    time.Duration // 0 unless this round has run out of peers
	rounds     int
	sweep      sweep

	originsLateAt time.Duration // see noteOriginsLate

	// The usual fetch needs no memory but its own.
	inline struct {
		route   [4]string
		asks    [1]ask
		tried   [1]*peer
		readers [1]reader
	}
}

func (f *fetch) demanded() bool { return f.urgency == piece.Demand }

// ask is an open request to a peer.
type ask struct {
	peer  *peer
	at    time.Duration
	mode  wire.Mode
	rank  grid.Rank // the fetch's, or for a gateway this host's hops
	hedge bool      // it was sent although a trusted peer owed the piece
}

// fetchFor returns the piece's fetch, at least as urgent as given. A new one has asked nobody yet.
func (s *Scheduler) fetchFor(ref piece.Ref, urgency piece.Urgency, guest wire.Guest) *fetch {
	f := s.fetches[ref.Name]
	if f == nil {
		f = &fetch{ref: ref, urgency: queued, position: len(s.active), started: s.now}
		f.asks, f.tried, f.readers = f.inline.asks[:0], f.inline.tried[:0], f.inline.readers[:0]
		f.rank, f.route = s.view.Route(f.inline.route[:0], ref.Route())
		s.fetches[ref.Name], s.active = f, append(s.active, f)
	}
	s.promote(f, urgency, guest)
	return f
}

// promote raises a fetch's urgency, all the way up its route.
func (s *Scheduler) promote(f *fetch, urgency piece.Urgency, guest wire.Guest) {
	if urgency >= f.urgency {
		return
	}
	if f.urgency == queued {
		f.since = s.now
	}
	f.urgency = urgency
	if f.demanded() {
		f.guest, f.demandedAt = guest, s.now
	}
	if f.demanded() && f.retryAt != 0 { // a guest does not sit out a prefetch's pause
		f.retryAt, f.rounds, f.tried = 0, 0, f.tried[:0]
	}
	for _, a := range f.asks {
		s.send(a.peer, wire.Message{Kind: wire.Promote, Name: f.ref.Name, Urgency: urgency, Guest: f.guest})
	}
}

func (s *Scheduler) ask(f *fetch, p *peer, mode wire.Mode) {
	if p.state == unlinked {
		s.dial(p)
	}
	var waited time.Duration
	if p.origin && mode == wire.Insist && f.demanded() && s.hopeful(f) { // a second copy, which a full origin puts off
		waited = s.now - max(f.askedAt, f.demandedAt)
	}
	rank := f.rank
	if p.way.hops != 0 && s.cutOff() && s.isGateway(p, s.hops()) { // whatever it was chosen as, since it is asked only once in a round
		mode, rank = wire.Insist, s.hops()
	}
	p.lastUsed = s.now
	if p.standing == halfOpen {
		p.standing, p.trial = suspect, trial{f.ref.Name, s.now}
	}
	if len(f.tried) == 0 {
		f.askedAt = s.now
	}
	f.asks, f.tried = append(f.asks, ask{peer: p, at: s.now, mode: mode, rank: rank}), append(f.tried, p)
	s.send(p, wire.Message{
		Kind: wire.Ask, Name: f.ref.Name, Size: f.ref.Size, Stripe: f.ref.Stripe,
		Urgency: f.urgency, Guest: f.guest, Mode: mode, Rank: rank, Time: waited,
	})
}

func (f *fetch) askOf(p *peer) int {
	return slices.IndexFunc(f.asks, func(a ask) bool { return a.peer == p })
}

// dropAsk forgets the request to p, which has been answered or lost.
func (f *fetch) dropAsk(p *peer) {
	i := f.askOf(p)
	f.asks = slices.Delete(f.asks, i, i+1)
}

// forget lets p be asked again in this round.
func (f *fetch) forget(p *peer) {
	f.tried = slices.DeleteFunc(f.tried, func(other *peer) bool { return other == p })
}

// arrived stores a piece and passes it to all who wait for it.
func (s *Scheduler) arrived(p *peer, m *wire.Message) {
	s.count(p, len(m.Data))
	s.openWindow(len(m.Data))
	p.lastWork, p.lastPiece = s.now, s.now
	f := s.fetches[m.Name]
	if askedAt, open := p.closeRequest(f, m.Name); open {
		s.answered(p, s.now-askedAt-m.Time)
		s.judgePiece(p, askedAt)
	}
	if f == nil {
		s.hedgeBudget.charge(s.now) // somebody was asked in vain
		return
	}
	forOrigin, atOrigin := s.heldByOrigins(f, m.Origin), m.Origin
	if i := f.askOf(p); i >= 0 {
		if p.origin {
			forOrigin, atOrigin = math.MaxInt64, s.now-f.asks[i].at // for a reader, all of any wait
		}
		s.timed(f, f.asks[i], m)
		f.dropAsk(p)
	}
	s.creditRoot(f, p)
	s.world.Keep(m.Name, m.Data, s.reason(f), len(f.readers)+len(f.waiters) > 0)
	for _, r := range f.readers {
		r.Deliver(m.Data, forOrigin)
	}
	for _, w := range f.waiters {
		s.passOn(w, f.ref, m.Data, min(atOrigin, s.now-w.since))
	}
	flow, lane := f.flow, f.lane
	s.finish(f)
	if flow != nil {
		s.admit(flow)
	}
	if lane != nil {
		s.refill(lane)
	}
}

// closeRequest takes p's answer about a piece, whose fetch is f or has ended. It returns when p was asked, unless that was cancelled.
func (p *peer) closeRequest(f *fetch, name piece.Name) (askedAt time.Duration, open bool) {
	if p.trial.isFor(name) {
		askedAt, p.trial = p.trial.at, trial{}
		return askedAt, true
	}
	if f == nil || f.askOf(p) < 0 {
		return 0, false
	}
	return f.asks[f.askOf(p)].at, true
}

// timed learns from an answer how long the queues on its way are.
func (s *Scheduler) timed(f *fetch, a ask, m *wire.Message) {
	p := a.peer
	s.backlog.window.Observe(s.now, p.queued(), s.routeDistance())
	if f.flow != nil {
		s.steerWindow(f, s.now-f.demandedAt)
	}
	if !f.demanded() { // prefetch is held back on purpose
		return
	}
	s.judgeRace(f, a)
	if p.origin {
		s.noteQueue(p, min(m.Time, s.now-f.demandedAt))
	} else if m.Origin > 0 && len(s.peers.origins) > 0 {
		s.noteQueue(p, min(m.Origin-s.distanceTo(s.nthOrigin(f, 0)), s.now-f.demandedAt))
	}
}

func (s *Scheduler) reason(f *fetch) Reason {
	switch {
	case s.view.Delegate(f.ref.Route()) == s.view.Position():
		return Share
	case len(f.readers) > 0 || f.lane != nil:
		return Wanted
	default:
		return Relayed
	}
}

// finish ends a fetch. Only f and the last of s.active change places.
func (s *Scheduler) finish(f *fetch) {
	for _, a := range f.asks {
		if !a.peer.trial.isFor(f.ref.Name) {
			s.send(a.peer, wire.Message{Kind: wire.Cancel, Name: f.ref.Name})
		}
	}
	end := len(s.active) - 1
	last := s.active[end]
	s.active[f.position], last.position = last, f.position
	s.active[end], s.active = nil, s.active[:end]
	delete(s.fetches, f.ref.Name)
	f.leaveLane()
	f.leaveFlow()
	f.readers = nil // it may still be in a guest's queue
}

func (s *Scheduler) refused(p *peer, name piece.Name, holder string) {
	if p.trial.isFor(name) && p.standing == suspect { // a refusal proves nothing either way
		p.standing, p.trial = halfOpen, trial{}
	}
	f := s.fetches[name]
	if f == nil || f.askOf(p) < 0 {
		return
	}
	f.dropAsk(p)
	s.retract(p, name)
	if p.way.hops != 0 {
		s.ping(p) // it may have lost its way
	}
	switch _, listed := s.view.Rack(holder); {
	case p.origin && holder != "":
		f.lead, f.insist = holder, true
		f.forget(p)
	case p.origin && !slices.Contains(f.lacking, p):
		f.lacking, p.lackedAt = append(f.lacking, p), s.now
	case listed:
		f.lead = holder
	}
	s.advance(f)
}

// Forged says that a peer sent bytes that do not match their name. It is shunned.
func (s *Scheduler) Forged(addr string, name piece.Name) {
	s.begin()
	p := s.peers.byAddr[addr]
	p.shunnedUntil = s.now + shunTime
	s.send(p, wire.Message{Kind: wire.Complain, Name: name})
	s.refused(p, name, "")
}
