package sched

import (
	"slices"
	"time"
)

// fullQueue is the queueing that shows a full link. A few pieces that arrive together cause less.
const fullQueue = prompt / 10

// reserveTime is how long the link stays reserved after the guests were last short of it. Relief must not end its own cause at once.
const reserveTime = time.Second

// shortageMemory is how long guests that stay behind count as short of a link that was last seen full. The window keeps its queue
// short, so it often seems free. A host that then relayed would be sent all that the others turn away.
const shortageMemory = 5 * time.Second

// ownLink is what a host makes of its link. Where guests read different pieces, relaying and guessing would take most of it.
type ownLink struct {
	queue         time.Duration // what every answer has lately spent in queues, as of the last tick
	overrun       bool          // it is full and other hosts' guests wait for it, likewise
	shortAt       time.Duration // when it last was full while guests were behind
	reservedUntil time.Duration // for this host's guests
}

// watchOwnLink reserves a full link once a read has used a whole hedge delay before leaving this host. Half of one renews that.
func (s *Scheduler) watchOwnLink() {
	relaysLate := slices.ContainsFunc(s.active, func(f *fetch) bool {
		return f.demanded() && len(f.waiters) > 0 && s.now-f.demandedAt >= prompt+s.slack
	})
	s.ownLink.queue = s.commonQueue()
	full := false
	if s.behind || relaysLate {
		full = s.linkIsFull()
		s.seekSecondOpinions()
	}
	s.ownLink.overrun = full && relaysLate
	short, wait := full && s.behind, readHedgeDelay
	if short {
		s.ownLink.shortAt = s.now
	}
	if s.linkReserved() {
		short, wait = s.now-s.ownLink.shortAt < shortageMemory, readHedgeDelay/2
	}
	if short && s.queuedFor(wait+s.slack) {
		s.ownLink.reservedUntil = s.now + reserveTime
	}
}

func (s *Scheduler) linkReserved() bool { return s.now < s.ownLink.reservedUntil }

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
// A link's queue is short, so the whole allowance for starvation would hide it on any busy host. While reads wait to leave this host,
// the link is the likelier cause, and only the least allowance counts.
func (s *Scheduler) linkIsFull() bool {
	limit := fullQueue + s.slack
	if s.queuedFor(0) {
		limit = fullQueue + s.leastTurn()
	}
	slow, quick := s.answers(anyPeer, limit)
	slowOrigins, _ := s.answers(isOrigin, limit)
	return slow > max(quick, slowOrigins, 1)
}

// seekSecondOpinions pings two neighbours while an origin's answers queue. A root, or a host that all relays turn away, hears from nobody else.
func (s *Scheduler) seekSecondOpinions() {
	if slow, _ := s.answers(isOrigin, fullQueue+s.slack); slow == 0 {
		return
	}
	wanted := 2
	for _, p := range s.peers.all {
		if wanted > 0 && !p.origin && p.state == linked && s.trusted(p) {
			s.probe(p, 2*prompt+s.slack)
			wanted--
		}
	}
}

// declinesRelaying reports that the link has no room for more, and that the origins can do without this host.
func (s *Scheduler) declinesRelaying() bool {
	return (s.linkReserved() || s.ownLink.overrun) && slices.ContainsFunc(s.peers.origins, s.trusted)
}
