package sched

import (
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/wire"
)

// A deadline catches what health cannot see: a route on which every peer seems to be at work.
const (
	// readDeadline runs from the start of a guest's read, across its index pages and pieces.
	// Half of it is above the usual wait in a storm, and three of them, for two more tries, are well within 2 s.
	readDeadline = 400 * time.Millisecond
	// fetchDeadline is for what no guest on this host waits for. Prefetch often queues for a second or two.
	fetchDeadline = 3 * time.Second
)

func deadline(guestWaits bool) time.Duration {
	if guestWaits {
		return readDeadline
	}
	return fetchDeadline
}

// startDeadline notes that a guest on this host waits for the fetch, in a read that began at since.
func (s *Scheduler) startDeadline(f *fetch, since time.Duration) {
	if !f.guestWaits {
		f.guestWaits, f.since, f.missed = true, since, 0
	} else if f.missed == 0 {
		f.since = min(f.since, since)
	}
}

// guestsAreBehind reports that a read is past its deadline or has nobody left to ask, or that it has used half of that time
// before even leaving this host.
func (s *Scheduler) guestsAreBehind() bool {
	late := func(f *fetch) bool {
		return f.guestWaits && (f.retryAt != 0 || f.missed > 0 || s.now-f.since >= readDeadline)
	}
	return slices.ContainsFunc(s.active, late) || s.queuedFor(readDeadline/2)
}

// queuedFor reports that a read of at least that age still waits for room on this host.
func (s *Scheduler) queuedFor(age time.Duration) bool {
	return slices.ContainsFunc(s.shares, func(sh *share) bool { return len(sh.queue) > 0 && s.now-sh.queue[0].since >= age })
}

// keepDeadline asks one more peer each time that a deadline passes: for a guest, an origin if there is one left.
// Once there is none, each deadline is twice as long as the last.
func (s *Scheduler) keepDeadline(f *fetch) {
	if len(f.asks) == 0 {
		return
	}
	toOrigin, wait := f.guestWaits && s.originLeft(f), readDeadline
	if !toOrigin {
		wait = doubled(deadline(f.guestWaits), f.missed, stuckAfter)
	}
	// However old the read, each of its pieces gets time for a prompt answer.
	due := max(f.since+wait, max(f.askedAt, f.demandedAt)+prompt+s.routeDistance())
	overdue := s.now - due - 3*s.slack // for the three hops of a route
	if overdue < -TickInterval {
		return
	}
	var p *peer
	mode := wire.Insist
	if toOrigin {
		p = s.spareOrigin(f, overdue)
	} else if overdue >= copyWeight*s.shortestQueue(nil) && s.hopeful(f) && !s.queuedBehindOthers(f) {
		p, mode = s.choose(f)
	}
	if p != nil && s.affords(f) {
		f.since = s.now
		f.missed++
		s.ask(f, p, mode)
	}
}

// returnDeadline makes a guest's deadline due again if it was spent on an origin that lacks the piece, and another is left to ask.
func (s *Scheduler) returnDeadline(f *fetch, refused ask) {
	if f.guestWaits && f.missed > 0 && refused.at == f.since && s.originLeft(f) {
		f.missed--
		f.since -= readDeadline + 3*s.slack + copyWeight*s.queueAt(refused.peer)
	}
}

func (s *Scheduler) originLeft(f *fetch) bool {
	return slices.ContainsFunc(s.peers.origins, func(p *peer) bool { return s.worthAsking(f, p) })
}

// queuedBehindOthers reports that the fetch is in no hurry, and that its source is sending other pieces.
func (s *Scheduler) queuedBehindOthers(f *fetch) bool {
	return (len(f.readers) == 0 || f.urgency == piece.Idle) &&
		slices.ContainsFunc(f.asks, func(a ask) bool { return s.now-a.peer.lastPiece < fetchDeadline })
}
