package sched

import (
	"cmp"
	"slices"
	"time"
)

// queueMemory is how long a wait at an origin stands for its queue. A queue comes and goes, so the latest wait alone
// would mislead. But one that has gone must not hold a read up for long.
const queueMemory = 2 * readDeadline

// copyWeight is how many times an origin's queue a fetch must be overdue before it asks for a second copy.
// Waits in one queue differ several times over, and each copy makes all of them longer.
const copyWeight = 8

// queue has this host's own recent waits at an origin. Each wait is longer and older than the next.
type queue []waited

type waited struct{ wait, at time.Duration }

// noteQueue takes a wait at p. A suspect's is a fault, and no queue.
func (s *Scheduler) noteQueue(p *peer, wait time.Duration) {
	if p.origin && !p.suspect {
		p.queue = slices.DeleteFunc(p.queue, func(w waited) bool { return w.wait <= wait || s.now-w.at > queueMemory })
		p.queue = append(p.queue, waited{wait, s.now})
	}
}

// queueAt is how long a guest's piece may now wait at an origin. One that has long been silent is not taken to be busy for that long.
func (s *Scheduler) queueAt(p *peer) time.Duration {
	wait := max(min(s.lag(p), readDeadline), p.heard.queue(max(1, len(s.view.Row())/10), s.now))
	if i := slices.IndexFunc(p.queue, func(w waited) bool { return s.now-w.at <= queueMemory }); i >= 0 {
		return max(wait, p.queue[i].wait)
	}
	return wait
}

// shortestQueue is that of the least busy origin but one.
func (s *Scheduler) shortestQueue(but *peer) time.Duration {
	shortest := time.Duration(-1)
	for _, p := range s.peers.origins {
		if p != but && p.state == linked && (shortest < 0 || s.queueAt(p) < shortest) {
			shortest = s.queueAt(p)
		}
	}
	return max(shortest, 0)
}

// backedUp reports that guests' requests pile up on this host's link to an origin. TCP does not share a full link
// equally, and the least lucky connection would otherwise come to hold every guest's reads.
func (s *Scheduler) backedUp(p *peer) bool {
	limit := readDeadline/2 + s.slack + s.distanceTo(p)
	return p.owesSince != 0 && s.now-p.owesSince > limit || s.queueAt(p) > limit+2*s.shortestQueue(p)
}

// spareOrigin returns an origin that has time for a second copy: it has just answered, and its queue does not explain
// why the fetch is overdue. It is pinged a tick ahead.
func (s *Scheduler) spareOrigin(f *fetch, overdue time.Duration) *peer {
	for _, p := range s.spareOrder(f) {
		if !s.worthAsking(f, p) {
			continue
		}
		queue := s.queueAt(p)
		if s.linkWasFull() { // earlier waits were this host's own link's, whose queue swings about prompt
			s.probe(p, 0)
			queue = max(min(queue, p.transit)-prompt, 0)
		}
		unexplained := overdue - copyWeight*queue
		if unexplained < -TickInterval {
			continue
		}
		s.probe(p, 0) // unless it has just answered
		if unexplained >= 0 && !p.pinged {
			return p
		}
	}
	return nil
}

// spareOrder lists first the origins that have lost the fewest races. Among equals the piece's own comes last, since the route may
// be waiting for it.
func (s *Scheduler) spareOrder(f *fetch) []*peer {
	order := make([]*peer, len(s.peers.origins))
	for n := range order {
		order[n] = s.nthOrigin(f, n+1)
	}
	slices.SortStableFunc(order, func(a, b *peer) int { return cmp.Or(a.lost-b.lost, nearFirst(a, b)) })
	return order
}
