package sched

import (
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
)

// SetYield holds idle work back, or lets it go on.
func (s *Scheduler) SetYield(to Yield) {
	s.begin()
	s.yield = to
	s.pump()
}

// inLull reports whether idle work may start.
func (s *Scheduler) inLull() bool {
	return s.yield == ToNobody && !slices.ContainsFunc(s.active, func(f *fetch) bool { return f.urgency < piece.Idle })
}

// wantIdly has a reader wait in the backlog, so that it yields to other work and keeps to the rate cap.
func (s *Scheduler) wantIdly(ref piece.Ref, r Reader) {
	f := s.fetchFor(ref, queued, 0)
	f.readers = append(f.readers, reader{r, s.now})
	if f.lane == nil {
		s.backlog.serial++
		s.enqueue(wish{ref: ref, serial: s.backlog.serial, at: s.now, awaited: true}, piece.Idle)
		s.refill(s.backlog.lanes[s.view.Delegate(ref.Name.Key())])
	}
}
