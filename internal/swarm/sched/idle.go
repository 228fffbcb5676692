package sched

import (
	"cmp"
	"slices"

	"swarmboot/internal/image/piece"
)

// Yield says whom idle work makes way for. The node decides that, with the origins.
type Yield uint8

const (
	// ToNobody lets idle work run.
	ToNobody Yield = iota
	// ToOwnGuests holds this host's idle work, and sends other hosts' round it.
	ToOwnGuests
	// ToStorm holds idle work, as every other host does. What is on its way is still served: refused, it would end at an origin.
	ToStorm
	// Trickle lets a little idle work run between guests' fetches, on a host that has waited too long for a quiet moment.
	Trickle
)

// trickleRate is in bytes a second. A tick's worth takes 2 ms of a link of 1 Gb/s, and all of it about a thirtieth of a processor.
const trickleRate = 5 << 20

// Holds reports whether no idle work may start.
func (y Yield) Holds() bool { return y == ToOwnGuests || y == ToStorm }

// idleLimits returns the most idle bytes that a lane may have in flight, and their rate, which is 0 if it has no cap.
// Bytes that only fill a long route form no queue, so the window grows with distance.
func (s *Scheduler) idleLimits() (window int, rate int64) {
	if s.yield == Trickle {
		return 1, min(trickleRate, cmp.Or(s.config.IdleRate, trickleRate))
	}
	return s.forDistance(idleWindow), s.config.IdleRate
}

// SetYield holds idle work back, or lets it go on.
func (s *Scheduler) SetYield(to Yield) {
	s.begin()
	s.yield = to
	s.pump()
}

// inLull reports whether idle work may start. It does not wait for a piece that an origin lacks and nobody else has sent, which may never come.
func (s *Scheduler) inLull() bool {
	if s.yield.Holds() || s.yield == Trickle && s.starved() {
		return false
	}
	return !slices.ContainsFunc(s.active, func(f *fetch) bool { return f.urgency < piece.Idle && (f.rounds == 0 || len(f.lacking) == 0) })
}

// wantIdly has a reader wait in the backlog, so that it yields to other work and keeps to the rate cap.
func (s *Scheduler) wantIdly(ref piece.Ref, r Reader) {
	f := s.fetchFor(ref, queued, 0)
	f.readers = append(f.readers, reader{Reader: r, hopeAt: s.now})
	if f.lane == nil {
		s.backlog.serial++
		s.enqueue(wish{ref: ref, serial: s.backlog.serial, at: s.now, awaited: true}, piece.Idle)
		s.refill(s.backlog.lanes[s.view.Delegate(ref.Route())])
	}
}
