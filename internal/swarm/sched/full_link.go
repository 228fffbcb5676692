package sched

import (
	"time"

	"swarmboot/internal/swarm/wire"
)

// Where guests read different pieces, relaying takes over half of every host's link. So a host that is short of its link keeps out of
// the routes, both as a relay and with its own guests' pieces. The origins still send each piece once, since it does not insist.

// fullQueue is the queueing that shows a full link. A few pieces that arrive together cause less.
const fullQueue = prompt / 10

// ownLink is what a host makes of its link.
type ownLink struct {
	queue   time.Duration // what every answer has lately spent in queues, as of the last tick
	shortAt time.Duration // when guests last waited for it
}

// watchOwnLink notes a shortage when guests' reads wait to leave this host beside a full link. It lasts while they wait,
// because the window keeps the link's queue short, and so it often seems free. Full origins end it at once: the reads
// then wait for them, and each piece that leaves its route may be sent twice.
func (s *Scheduler) watchOwnLink() {
	s.ownLink.queue = s.commonQueue()
	if s.shortestQueue(nil) >= 2*prompt {
		s.ownLink.shortAt = never
	} else if s.queuedFor(prompt+s.leastTurn()) && (s.shortOfLink() || s.linkIsFull()) {
		s.ownLink.shortAt = s.now
	}
}

// shortOfLink reports that the link has no room for relaying.
func (s *Scheduler) shortOfLink() bool { return s.now-s.ownLink.shortAt < queueMemory }

// commonQueue is the least that any peer's latest answer queued. It is put down to this host's link only if several have answered.
func (s *Scheduler) commonQueue() time.Duration {
	least, peers := -never, 0
	for _, p := range s.peers.all {
		if s.now-p.answeredAt <= queueMemory {
			least, peers = min(least, p.transit-s.distanceTo(p)), peers+1
		}
	}
	if peers < 2 {
		return 0
	}
	return least
}

// linkIsFull reports that most peers' latest answers queued on their way. One slow peer cannot make that so, nor can distance,
// nor the origins alone, whose own links may be the full ones.
//
// A link's queue is short, so the whole allowance for starvation would hide it on any busy host. Only the least one counts.
func (s *Scheduler) linkIsFull() bool {
	limit := fullQueue + s.leastTurn()
	slow, quick := s.answers(anyPeer, limit)
	slowOrigins, _ := s.answers(isOrigin, limit)
	return slow > max(quick, slowOrigins, 1)
}

// shortCut returns whom a guest's piece is asked of while the link is short: a holder that is linked already, or else an origin.
// If that names another holder, the piece is one that many hosts may want, and it takes its route after all.
// So it does if its own origin is backed up, since another origin cannot know that the piece has been sent.
func (s *Scheduler) shortCut(f *fetch) (*peer, wire.Mode) {
	if !f.guestWaits || !s.shortOfLink() {
		return nil, 0
	}
	if p := s.holder(f); p != nil && p.state == linked {
		return p, wire.Held
	}
	if f.insist || len(s.peers.origins) == 0 {
		return nil, 0
	}
	if own := s.nthOrigin(f, 0); s.trusted(own) && s.backedUp(own) {
		return nil, 0
	}
	return s.origin(f, false), wire.Routed
}
