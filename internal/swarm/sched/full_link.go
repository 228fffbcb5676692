package sched

import (
	"slices"
	"time"
)

// reserveTime is how long the link stays reserved after the guests were last short of it. Relief must not end its own cause at once.
const reserveTime = time.Second

// ownLink is what a host makes of its link. Where guests read different pieces, relaying and guessing would take most of it.
type ownLink struct {
	short         bool          // it is full and guests are behind, as of the last tick
	reservedUntil time.Duration // for this host's guests
}

// watchOwnLink reserves a full link once a read has used a whole deadline before leaving this host. Half of one renews that.
func (s *Scheduler) watchOwnLink() {
	s.ownLink.short = s.behind && s.linkIsFull()
	wait := readDeadline
	if s.linkReserved() {
		wait /= 2
	}
	if s.ownLink.short && s.queuedFor(wait+s.slack) {
		s.ownLink.reservedUntil = s.now + reserveTime
	}
}

func (s *Scheduler) linkReserved() bool { return s.now < s.ownLink.reservedUntil }

// linkIsFull reports that most peers' latest answers queued on their way. One slow peer cannot make that so, nor can distance.
func (s *Scheduler) linkIsFull() bool {
	slow, quick := 0, 0
	for _, p := range s.peers.all {
		switch {
		case p.answeredAt == 0 || s.now-p.answeredAt > queueMemory:
		case p.transit-p.path.Shortest() > prompt/10+s.slack:
			slow++
		default:
			quick++
		}
	}
	return slow > max(quick, 1)
}

// declinesRelaying reports that the link is reserved, and that the origins can do without this host. While one of them is
// in doubt it relays, or every host that it turned away would have to find that out for itself.
func (s *Scheduler) declinesRelaying() bool {
	doubted := func(p *peer) bool { return p.suspect || p.suspectedAt != 0 && s.now-p.suspectedAt < 2*keepAlive }
	return s.linkReserved() && slices.ContainsFunc(s.peers.origins, s.trusted) && !slices.ContainsFunc(s.peers.origins, doubted)
}

// withdrawGuess gives up a guess that is on its way while guests are short of the link. The fetch ends unless someone waits for it.
func (s *Scheduler) withdrawGuess(f *fetch) {
	if f.guessed && s.ownLink.short {
		f.leaveLane()
	}
}
