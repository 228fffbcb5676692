package sched

import (
	"slices"
	"time"
)

// queueMemory is how long an answer tells of the queues that it passed. One that has gone must not hold a read up for long.
const queueMemory = 2 * readHedgeDelay

// originQueue is how long a guest's piece waits at an origin, by that origin's latest word, and then on its way here.
type originQueue struct{ wait, at time.Duration }

// noteQueue takes what an origin has just said of its queue.
func (s *Scheduler) noteQueue(p *peer, said time.Duration) {
	if p.origin {
		p.queue = originQueue{said + p.queued(), s.now}
	}
}

// queueAt is how long a guest's piece may now take from an origin, apart from distance.
// Silence may be a queue beyond its card too, but a long one is a fault.
func (s *Scheduler) queueAt(p *peer) time.Duration {
	silence := min(s.lag(p)-p.path.Shortest(), 2*prompt)
	if s.now-p.queue.at > queueMemory {
		return max(silence, 0)
	}
	return max(silence, p.queue.wait)
}

// shortestQueue is that of the least busy origin but one. If no other is trusted, that one has only its own word to go by.
// A path that fails has no queue, so two origins that are cut off together do not excuse each other.
func (s *Scheduler) shortestQueue(but *peer) time.Duration {
	shortest := time.Duration(-1)
	for _, p := range s.peers.origins {
		if p != but && s.trusted(p) && !p.pathFails && (shortest < 0 || s.queueAt(p) < shortest) {
			shortest = s.queueAt(p)
		}
	}
	if shortest < 0 && but != nil && !but.pathFails {
		shortest = s.queueAt(but)
	}
	return max(shortest, s.ownLink.queue)
}

// queueOnEveryWay is the queue that no choice of origin avoids, be it at their links or at this host's.
// Pieces from afar also wait while TCP opens its window, which is no sign of a full link.
func (s *Scheduler) queueOnEveryWay() time.Duration {
	sendsFromAfar := func(p *peer) bool { return s.now-p.lastPiece < keepAlive && p.path.Shortest() > queueTarget }
	if slices.ContainsFunc(s.peers.origins, sendsFromAfar) {
		return s.ownLink.queue
	}
	return s.shortestQueue(nil)
}

// backedUp reports that guests' requests pile up on this host's link to an origin. TCP does not share a full link
// equally, and the least lucky connection would otherwise come to hold every guest's reads.
func (s *Scheduler) backedUp(p *peer) bool {
	limit := readHedgeDelay/2 + s.slack + s.distanceTo(p)
	return p.owesSince != 0 && s.now-p.owesSince > limit || s.queueAt(p) > limit+2*s.shortestQueue(p)
}

// spareOrigin returns an origin that a hedge is due to, if there is one. A silent one seems to have a queue, and so is passed over.
func (s *Scheduler) spareOrigin(f *fetch) *peer {
	for _, p := range s.spareOrder(f) {
		if s.worthAsking(f, p) && s.hedgeIsDue(f, s.queueAt(p)) {
			return p
		}
	}
	return nil
}

// spareOrder lists the piece's own origin last at its site, since the route may be waiting for it.
func (s *Scheduler) spareOrder(f *fetch) []*peer {
	order := make([]*peer, len(s.peers.origins))
	for n := range order {
		order[n] = s.nthOrigin(f, n+1)
	}
	slices.SortStableFunc(order, nearFirst)
	return order
}
