package sched

import (
	"slices"
	"time"

	"swarmboot/internal/grid"
	"swarmboot/internal/piece"
	"swarmboot/internal/wire"
)

// fetch is this host's one attempt to get a piece, shared by everyone who wants it.
// It lasts while it has a reader, a waiter or a lane.
type fetch struct {
	ref      piece.Ref
	urgency  piece.Urgency // the most pressing that anyone has asked for
	position int           // in Scheduler.active

	readers []reader // on this host
	waiters []waiter // on other hosts
	lane    *lane    // set if prefetch started it

	rank    grid.Rank // fixed, and below that of every routed waiter
	route   []string
	asks    []ask
	tried   []*peer // asked in this round
	lead    string  // a host that someone said holds the piece
	lacking []*peer // the origins that have no good copy
	insist  bool    // an origin has already pointed elsewhere

	started  time.Duration
	hedgeAt  time.Duration
	insistAt time.Duration // 0 unless a guest on this host is waiting
	retryAt  time.Duration // 0 unless this round has run out of peers
	rounds   int
	overdue  bool // insistAt has passed before
}

// ask is an open request to a peer.
type ask struct {
	peer *peer
	at   time.Duration
}

// Reader is someone on this host who waits for a piece. Its methods never block.
type Reader interface {
	Deliver(data []byte, fromOrigin bool)
	// Fail says that Config.Patience has run out.
	Fail()
}

// Need says who waits for a piece, and since when.
type Need struct {
	Urgency piece.Urgency
	Guest   uint32        // tells this host's VMs apart
	Since   time.Duration // when the read began, by World.Now
}

type reader struct {
	Reader
	hopeAt time.Duration // when an origin last could have sent the piece
}

// Want fetches a piece for a reader, whether or not it is stored. It keeps trying until it
// can deliver, until Abandon, or until Config.Patience runs out.
func (s *Scheduler) Want(ref piece.Ref, need Need, r Reader) {
	s.begin()
	f := s.fetchFor(ref, need.Urgency)
	f.readers = append(f.readers, reader{r, s.now})
	if need.Urgency == piece.Demand {
		s.lastDemand = s.now
		if f.insistAt == 0 {
			f.insistAt = s.now + insistAfter
		}
	}
	s.advance(f)
}

// Abandon says that a reader no longer waits.
func (s *Scheduler) Abandon(name piece.Name, r Reader) {
	s.begin()
	if f := s.fetches[name]; f != nil {
		f.readers = slices.DeleteFunc(f.readers, func(other reader) bool { return other.Reader == r })
		if len(f.readers) == 0 {
			f.insistAt = 0
		}
		s.advance(f)
	}
}

// dismissReaders fails the readers whose patience has run out. It runs only while no origin that
// may have the piece is linked, so a slow link or a long queue fails nobody.
func (s *Scheduler) dismissReaders(f *fetch) {
	hope := slices.ContainsFunc(s.peers.origins, func(p *peer) bool { return p.state == linked && !slices.Contains(f.lacking, p) })
	for i := len(f.readers) - 1; i >= 0; i-- {
		if r := &f.readers[i]; hope {
			r.hopeAt = s.now
		} else if s.config.Patience > 0 && s.now-r.hopeAt >= s.config.Patience {
			r.Fail()
			f.readers = slices.Delete(f.readers, i, i+1)
		}
	}
	if len(f.readers) == 0 {
		f.insistAt = 0
	}
}

// fetchFor returns the piece's fetch, at least as urgent as given. A new one has asked nobody yet.
func (s *Scheduler) fetchFor(ref piece.Ref, urgency piece.Urgency) *fetch {
	if urgency < piece.Idle {
		s.lastBusy = s.now
	}
	f := s.fetches[ref.Name]
	if f == nil {
		f = &fetch{ref: ref, urgency: urgency, position: len(s.active), started: s.now}
		f.rank, f.route = s.view.Route(make([]string, 0, 4), ref.Name.Key())
		s.fetches[ref.Name], s.active = f, append(s.active, f)
	}
	s.promote(f, urgency)
	return f
}

// promote raises a fetch's urgency, all the way up its route.
func (s *Scheduler) promote(f *fetch, urgency piece.Urgency) {
	if urgency >= f.urgency {
		return
	}
	f.urgency = urgency
	f.hedgeAt = min(f.hedgeAt, s.now+hedgeAfter(f.urgency))
	if urgency == piece.Demand && f.retryAt != 0 { // a guest does not sit out a prefetch's pause
		f.retryAt, f.rounds, f.tried = 0, 0, f.tried[:0]
	}
	for _, a := range f.asks {
		s.send(a.peer, wire.Message{Kind: wire.Promote, Name: f.ref.Name, Urgency: urgency})
	}
}

func (s *Scheduler) ask(f *fetch, p *peer, mode wire.Mode) {
	if p.state == unlinked {
		s.dial(p)
	}
	p.lastAsked = s.now
	f.asks, f.tried = append(f.asks, ask{peer: p, at: s.now}), append(f.tried, p)
	f.hedgeAt = s.now + hedgeAfter(f.urgency)
	s.send(p, wire.Message{
		Kind: wire.Ask, Name: f.ref.Name, Size: f.ref.Size, Urgency: f.urgency, Mode: mode, Rank: f.rank, Time: s.timeLeft(f),
	})
}

// timeLeft is how long anyone will still wait for the fetch.
func (s *Scheduler) timeLeft(f *fetch) (left time.Duration) {
	if len(f.readers) > 0 || f.lane != nil {
		return maxWait
	}
	for _, w := range f.waiters {
		left = max(left, w.until-s.now)
	}
	return left
}

func (f *fetch) askOf(p *peer) int {
	return slices.IndexFunc(f.asks, func(a ask) bool { return a.peer == p })
}

// dropAsk forgets the request to p, and reports whether there was one.
func (f *fetch) dropAsk(p *peer) bool {
	i := f.askOf(p)
	if i >= 0 {
		f.asks = slices.Delete(f.asks, i, i+1)
	}
	return i >= 0
}

// arrived stores a piece and passes it to all who wait for it.
func (s *Scheduler) arrived(p *peer, m *wire.Message) {
	s.count(p, len(m.Data))
	p.lastPiece = s.now
	f := s.fetches[m.Name]
	if f == nil {
		return
	}
	if i := f.askOf(p); i >= 0 {
		s.timed(p, s.now-f.asks[i].at-m.Time)
		f.dropAsk(p)
	}
	for _, a := range f.asks {
		s.overtaken(a)
	}
	s.world.Keep(m.Name, m.Data, s.reason(f), len(f.readers)+len(f.waiters) > 0)
	for _, r := range f.readers {
		r.Deliver(m.Data, p.origin)
	}
	for _, w := range f.waiters {
		s.release(w.client)
		w.client.Upload(f.ref, w.urgency, 0, m.Data, s.now-w.since)
	}
	if lane := s.finish(f); lane != nil {
		s.refill(lane)
	}
}

// timed takes how long a request and its answer spent between the two hosts.
func (s *Scheduler) timed(p *peer, transit time.Duration) {
	if transit < probeAfter {
		p.lastPrompt = s.now
	}
	s.backlog.window.Observe(s.now, p.path.Queued(transit))
}

func (s *Scheduler) reason(f *fetch) Reason {
	switch {
	case s.view.Delegate(f.ref.Name.Key()) == s.view.Position():
		return Share
	case len(f.readers) > 0 || f.lane != nil:
		return Wanted
	default:
		return Relayed
	}
}

// finish ends a fetch, and returns the lane in which it made room, if any.
// Only f and the last of s.active change places.
func (s *Scheduler) finish(f *fetch) *lane {
	for _, a := range f.asks {
		s.send(a.peer, wire.Message{Kind: wire.Cancel, Name: f.ref.Name})
	}
	end := len(s.active) - 1
	last := s.active[end]
	s.active[f.position], last.position = last, f.position
	s.active[end], s.active = nil, s.active[:end]
	delete(s.fetches, f.ref.Name)
	return f.leaveLane()
}

func (s *Scheduler) refused(p *peer, name piece.Name, holder string) {
	f := s.fetches[name]
	if f == nil || !f.dropAsk(p) {
		return
	}
	s.retract(p, name)
	switch {
	case p.origin && holder != "":
		f.lead, f.insist = holder, true
		f.tried = slices.DeleteFunc(f.tried, func(other *peer) bool { return other == p })
	case p.origin && !slices.Contains(f.lacking, p):
		f.lacking = append(f.lacking, p)
	case s.view.Knows(holder):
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
