package sched

import (
	"slices"
	"time"
)

// reserveTime is how long the link stays reserved after the guests were last short of it. Relief must not end its own cause at once.
const reserveTime = time.Second

// shortageMemory is how long guests that stay behind count as short of a link that was last seen full. Their room keeps its queue
// short, so it often seems free. A host that then relayed would be sent all that the others turn away.
const shortageMemory = 5 * time.Second

// ownLink is what a host makes of its link. Where guests read different pieces, relaying and guessing would take most of it.
type ownLink struct {
	short         bool          // it is full and guests are behind, as of the last tick
	overrun       bool          // it is full and other hosts' guests wait for it, likewise
	shortAt       time.Duration // when it last was short
	reservedUntil time.Duration // for this host's guests
}

// watchOwnLink reserves a full link once a read has used a whole deadline before leaving this host. Half of one renews that.
func (s *Scheduler) watchOwnLink() {
	relaysLate := slices.ContainsFunc(s.active, func(f *fetch) bool {
		return f.demanded() && len(f.waiters) > 0 && s.now-f.demandedAt >= prompt+s.slack
	})
	full := false
	if s.behind || relaysLate {
		full = s.linkIsFull()
		s.seekWitnesses()
	}
	s.ownLink.short, s.ownLink.overrun = full && s.behind, full && relaysLate
	if s.ownLink.short {
		s.ownLink.shortAt = s.now
	}
	short, wait := s.ownLink.short, readDeadline
	if s.linkReserved() {
		short, wait = s.now-s.ownLink.shortAt < shortageMemory, readDeadline/2
	}
	if short && s.queuedFor(wait+s.slack) {
		s.ownLink.reservedUntil = s.now + reserveTime
	}
}

func (s *Scheduler) linkReserved() bool { return s.now < s.ownLink.reservedUntil }

// linkWasFull reports that the waits which this host remembers may have been on its own link.
func (s *Scheduler) linkWasFull() bool {
	return s.linkReserved() || s.now-s.ownLink.shortAt < queueMemory
}

// answers counts the peers whose latest answers are fresh, by whether those queued on their way.
func (s *Scheduler) answers(peers []*peer) (slow, quick int) {
	for _, p := range peers {
		switch {
		case s.now-p.answeredAt > queueMemory:
		case p.transit-p.path.Shortest() > prompt/10+s.slack:
			slow++
		default:
			quick++
		}
	}
	return slow, quick
}

// linkIsFull reports that most peers' latest answers queued on their way. One slow peer cannot make that so, nor can distance,
// nor the origins alone, whose own links may be the full ones.
func (s *Scheduler) linkIsFull() bool {
	slow, quick := s.answers(s.peers.all)
	slowOrigins, _ := s.answers(s.peers.origins)
	return slow > max(quick, slowOrigins, 1)
}

// seekWitnesses pings two neighbours while an origin's answers queue. A root, or a host that all relays turn away, hears from nobody else.
func (s *Scheduler) seekWitnesses() {
	if slow, _ := s.answers(s.peers.origins); slow == 0 {
		return
	}
	wanted := 2
	for _, p := range s.peers.all {
		if wanted > 0 && !p.origin && p.state == linked && s.trusted(p) {
			s.probe(p, 0)
			wanted--
		}
	}
}

// declinesRelaying reports that the link has no room for more, and that the origins can do without this host.
func (s *Scheduler) declinesRelaying() bool {
	return (s.linkReserved() || s.ownLink.overrun) && slices.ContainsFunc(s.peers.origins, s.trusted)
}

// withdrawGuess gives up a guess that is on its way while guests are short of the link. The fetch ends unless someone waits for it.
func (s *Scheduler) withdrawGuess(f *fetch) {
	if f.guessed && s.ownLink.short {
		f.leaveLane()
	}
}
