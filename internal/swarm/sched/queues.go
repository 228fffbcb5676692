package sched

import (
	"slices"
	"time"
)

// queueMemory is how long an answer tells of the queues that it passed. One that has gone must not hold a read up for long.
const queueMemory = 2 * readHedgeDelay

// queueDelay is how long guests' pieces wait at the origins, by one peer's account: an origin's own word, or what a relay says of its waits.
type queueDelay struct{ wait, at time.Duration }

// current returns the wait unless it is stale. The longer a queue, the rarer are the pieces that tell of it, so the longer they count.
func (q queueDelay) current(now time.Duration) time.Duration {
	if now-q.at > queueMemory+min(q.wait, queueMemory) {
		return 0
	}
	return q.wait
}

// noteQueue takes what a peer has just said of a queue. An origin's word stands, with the wait on its way here added.
// A relay's shorter wait is believed by halves, since one that joined a fetch late has waited little.
func (s *Scheduler) noteQueue(p *peer, said time.Duration) {
	if p.origin {
		p.queue = queueDelay{said + p.queued(), s.now}
	} else {
		p.queue = queueDelay{max(said, (said+p.queue.current(s.now))/2, 1), s.now}
	}
}

// reportedQueue is the longest wait at the origins that most relays tell of, and at least two. An origin whose packets are being
// dropped cannot tell that it is full, and its word would not get here if it could. See journal/origins-word.md.
func (s *Scheduler) reportedQueue() time.Duration {
	waits := make([]time.Duration, 0, 64)
	for _, p := range s.peers.all {
		if wait := p.queue.current(s.now); wait > 0 && !p.origin {
			waits = append(waits, wait)
		}
	}
	doubted := max(len(waits)/2, 1)
	if len(waits) <= doubted {
		return 0
	}
	slices.Sort(waits)
	return waits[len(waits)-1-doubted]
}

// queueAt is how long a guest's piece may now take from an origin, apart from distance. Silence may be a queue too, but a long one is a fault.
// Relays ask their own site's origins while any works, so their waits then say nothing of another site's.
func (s *Scheduler) queueAt(p *peer) time.Duration {
	reported := s.reported
	if p.far && slices.ContainsFunc(s.peers.origins, func(o *peer) bool { return !o.far && s.trusted(o) }) {
		reported = 0
	}
	return max(min(s.lag(p)-p.path.Shortest(), 2*prompt), p.queue.current(s.now), reported)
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
		if slices.ContainsFunc(s.peers.origins, func(p *peer) bool { return p != but && s.askable(p) }) { // one is back, so silence is no excuse
			shortest = max(but.queue.current(s.now), s.reported)
		}
	}
	if shortest < 0 {
		shortest = s.reported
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
