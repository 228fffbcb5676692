package sched

import (
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/wire"
)

// A hedge is a request for a piece that a trusted peer still owes. It catches what no timeout can: a route on which every peer seems to be at work.
const (
	// readHedgeDelay runs from the start of a guest's read, across its index pages and pieces.
	// Half of it is above the usual wait in a storm, and three of them, for two hedges, are well within 2 s.
	readHedgeDelay = 400 * time.Millisecond
	// prefetchHedgeDelay is for what no guest on this host waits for. Prefetch often queues for a second or two.
	prefetchHedgeDelay = 3 * time.Second
	// copyWeight is how many times an origin's queue a request must have waited before it is hedged.
	// Waits in one queue differ several times over, and each copy makes all of them longer.
	copyWeight = 8
	// routeTurns is how many turns on a processor a request and its piece wait for, at two relays and an origin.
	routeTurns = 5
)

// awaitedSince notes that a guest on this host waits for the fetch, in a read that began at since.
func (f *fetch) awaitedSince(since time.Duration) {
	if !f.guestWaits || since < f.since {
		f.guestWaits, f.since = true, since
	}
}

// hedge asks one more peer if that is due: for a guest, an origin if there is one left.
func (s *Scheduler) hedge(f *fetch) {
	if len(f.asks) == 0 || s.now-f.since < readHedgeDelay/2 {
		return
	}
	var p *peer
	mode := wire.Insist
	if f.guestWaits && s.originLeft(f) {
		s.probeOrigins()
		p = s.spareOrigin(f)
	} else if s.hedgeIsDue(f, s.shortestQueue(nil)) && s.hopeful(f) && !s.queuedBehindOthers(f) {
		p, mode = s.choose(f)
	}
	if p != nil && s.affords(f) {
		s.ask(f, p, mode)
		f.asks[len(f.asks)-1].hedge = s.trusted(p) // a trial puts off no hedge
	}
}

// hedgeIsDue reports that the delay has passed since the read began or was last hedged, and that a queue of the given length does not
// explain the wait. A hedge that was refused does not count. However old the read, each of its pieces gets time for a prompt answer.
func (s *Scheduler) hedgeIsDue(f *fetch, queue time.Duration) bool {
	delay := prefetchHedgeDelay
	if f.guestWaits {
		delay = readHedgeDelay
	}
	if f.guestWaits && s.queuedFor(readHedgeDelay/2) { // the reads behind this one have less time to spare
		delay /= 2
	}
	began, asked := f.since, max(f.askedAt, f.demandedAt)
	for _, a := range f.asks {
		if a.hedge {
			began, asked = max(began, a.at), max(asked, a.at)
		}
	}
	queue -= s.ownLink.queue // that much is this host's own, and no sign that a copy would delay others
	return s.now-began >= delay+s.routeSlack &&
		s.now-asked >= max(prompt, copyWeight*queue)+max(s.slack, s.routeSlack, lagWeight*s.ownLink.queue)+s.routeDistance()
}

// putOff takes an origin's word that it is too full for a second copy. It is asked again once its queue no longer explains the wait.
func (s *Scheduler) putOff(p *peer, m *wire.Message) {
	s.noteQueue(p, m.Time)
	if p.trial.isFor(m.Name) && p.standing == suspect {
		p.standing, p.trial = halfOpen, trial{}
	}
	if f := s.fetches[m.Name]; f != nil && f.askOf(p) >= 0 {
		f.dropAsk(p)
		f.forget(p)
		s.advance(f)
	}
}

// measureRouteSlack notes what starvation adds to a whole route. A host with many busy threads overstates its wait for a processor
// several times over, so while answers are coming in, a turn counts as little longer than they have taken.
func (s *Scheduler) measureRouteSlack() {
	var queued, answers time.Duration
	for _, p := range s.peers.all {
		if s.now-p.answeredAt <= 2*prompt { // an older one may be from before the shortage
			queued, answers = queued+p.queued(), answers+1
		}
	}
	turn := s.slack
	if answers > 0 {
		turn = min(turn, queued/answers+s.leastTurn())
	}
	s.routeSlack = routeTurns * turn
}

// leastTurn is the part of the kernel's figure that counts even while answers are quick.
func (s *Scheduler) leastTurn() time.Duration { return s.slack / 8 }

func (s *Scheduler) originLeft(f *fetch) bool {
	return slices.ContainsFunc(s.peers.origins, func(p *peer) bool { return s.worthAsking(f, p) })
}

// queuedBehindOthers reports that the fetch is in no hurry, and that its source is sending other pieces.
func (s *Scheduler) queuedBehindOthers(f *fetch) bool {
	return (len(f.readers) == 0 || f.urgency == piece.Idle) &&
		slices.ContainsFunc(f.asks, func(a ask) bool { return s.now-a.peer.lastPiece < prefetchHedgeDelay })
}
