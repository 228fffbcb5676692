package sched

import (
	"slices"
	"time"
)

// queueMemory is how long a wait at an origin stands for its queue. A queue comes and goes, so the latest wait alone
// would mislead. But one that has gone must not hold a read up for long.
const queueMemory = 2 * readHedgeDelay

// queueDelay is how long guests' pieces have lately waited at the origins, by one peer's account: an origin's own answers,
// or what a relay says of its waits.
type queueDelay struct{ wait, at time.Duration }

// current returns the wait unless it is stale. The longer a queue, the rarer are the pieces that tell of it, so the longer they count.
func (q queueDelay) current(now time.Duration) time.Duration {
	if now-q.at > queueMemory+min(q.wait, queueMemory) {
		return 0
	}
	return q.wait
}

// noteQueue believes a longer wait at once, and a shorter one by halves: a relay that joined a fetch late has waited little.
// A suspect's wait is a fault, and no queue.
func (s *Scheduler) noteQueue(p *peer, wait time.Duration) {
	if p.standing == sound {
		p.queue = queueDelay{max(wait, (wait+p.queue.current(s.now))/2, 1), s.now}
	}
}

// reportedQueue is the longest wait at the origins that most relays tell of, and at least two. This host's own
// link to a full origin may be idle, and its pings quick. But a relay with a slow link tells of the same waits.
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

// queueAt is how long a guest's piece may now wait at an origin. One that has long been silent is not taken to be busy for that long.
// Relays ask their own site's origins while any works, so their waits then say nothing of another site's.
func (s *Scheduler) queueAt(p *peer) time.Duration {
	reported := s.reported
	if p.far && slices.ContainsFunc(s.peers.origins, func(o *peer) bool { return !o.far && s.trusted(o) }) {
		reported = 0
	}
	return max(min(s.lag(p)-p.path.Shortest(), readHedgeDelay), p.queue.current(s.now), reported, s.ownLink.queue)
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

// queueOnEveryWay is the queue that no choice of origin avoids, be it at their links or at this host's.
// Pieces from afar also wait while TCP opens its window, which is no sign of a full link.
func (s *Scheduler) queueOnEveryWay() time.Duration {
	sendsFromAfar := func(p *peer) bool { return s.now-p.lastPiece < keepAlive && p.path.Shortest() > queueTarget }
	if slices.ContainsFunc(s.peers.origins, sendsFromAfar) {
		return s.ownLink.queue
	}
	return max(s.shortestQueue(nil), s.ownLink.queue)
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
