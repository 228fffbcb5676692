package sched

import (
	"slices"
	"time"

	"swarmboot/internal/image/piece"
)

// Each piece that anyone is waiting for, or soon will be, puts idle work off by putOffEach, up to maxPutOff from now.
// So a boot stops idle work altogether, while the occasional reads of a running guest leave it most of the time.
const putOffEach, maxPutOff = 10 * time.Millisecond, time.Second

// In an overloaded farm guests read few pieces, because each is slow. So a guest's wait also puts idle work off,
// by waitWeight times its length, up to maxWaitPutOff.
const waitWeight, maxWaitPutOff = 10, 5 * time.Second

// Busy says that this host's guests have read so many new pieces, which they may have found here.
func (s *Scheduler) Busy(pieces int) {
	s.readClock()
	s.putOffIdle(pieces)
}

// Slow says that a booting guest took so long to reach its next piece, which it may have found here.
func (s *Scheduler) Slow(pause time.Duration) {
	s.readClock()
	s.putOffIdleAfter(pause)
}

func (s *Scheduler) putOffIdle(pieces int) {
	s.busyUntil = max(s.busyUntil, min(max(s.busyUntil, s.now)+time.Duration(pieces)*putOffEach, s.now+maxPutOff))
}

func (s *Scheduler) putOffIdleAfter(wait time.Duration) {
	s.busyUntil = max(s.busyUntil, s.now+min(waitWeight*wait, maxWaitPutOff))
}

// inLull reports whether idle work may start.
func (s *Scheduler) inLull() bool {
	return s.now >= s.busyUntil && !slices.ContainsFunc(s.active, func(f *fetch) bool { return f.urgency < piece.Idle })
}

// wantIdly has a reader wait in the backlog, so that it yields to other work and keeps to the rate cap.
func (s *Scheduler) wantIdly(ref piece.Ref, r Reader) {
	f := s.fetchFor(ref, queued, 0)
	if f.readers = append(f.readers, reader{r, s.now}); f.lane == nil {
		s.backlog.serial++
		s.enqueue(wish{ref: ref, serial: s.backlog.serial, at: s.now, awaited: true}, piece.Idle)
		s.refill(s.backlog.lanes[s.view.Delegate(ref.Name.Key())])
	}
}
