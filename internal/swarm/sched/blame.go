package sched

import (
	"slices"
	"time"
)

// A peer says how long it waited for an origin, but only since the request that it answers. While the origins are away, a fetch
// asks many times over, or waits behind others that do. This file charges that time to the origins too. It decides nothing.

// noteOriginsLate records that the origins keep a fetch waiting: one owes the piece, or a hedge is due and none can be asked.
func (s *Scheduler) noteOriginsLate(f *fetch) {
	if !f.demanded() || s.now-f.demandedAt < readHedgeDelay {
		return
	}
	overdue := func(a ask) bool { return a.peer.origin && s.now-a.at >= readHedgeDelay }
	if slices.ContainsFunc(f.asks, overdue) || !slices.ContainsFunc(s.peers.origins, s.trusted) {
		f.originsLateAt, s.originsLateAt = s.now, s.now
	}
}

// heldByOrigins returns how much of a fetch's time went on the origins, given what the peer that ends it has said.
func (s *Scheduler) heldByOrigins(f *fetch, said time.Duration) time.Duration {
	if f.demanded() && said >= readHedgeDelay {
		s.originsLateAt = s.now
	}
	queuedUntil := min(f.demandedAt, s.originsLateAt)
	return said + max(0, max(f.originsLateAt, queuedUntil)-f.started)
}
