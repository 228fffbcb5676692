package sched

import "time"

// leastRate, in bytes a second, is what the sizing rule gives one guest on its host's link.
const leastRate = 5e6

// intake is what this host's link has been seen to carry. What has been asked for is soon in the senders' kernels, where it can be
// neither overtaken nor withdrawn. So a host asks for little at first, and for more as pieces come in.
type intake struct {
	since time.Duration // the start of the current span
	bytes int           // that have arrived in it
	most  int           // that arrived in any span since guests were last short of the link
}

// intakeSpan holds two round trips, so that the limit can double in each.
func (s *Scheduler) intakeSpan() time.Duration { return prompt/2 + 2*s.distances.origin + s.slack }

func (s *Scheduler) noteIntake(bytes int) {
	in := &s.intake
	if s.now-in.since > s.intakeSpan() {
		if s.ownLink.short {
			in.most = in.bytes
		}
		in.since, in.bytes = s.now, 0
	}
	in.bytes += bytes
	in.most = max(in.most, in.bytes)
}

// guessRoom is what the guests' own pieces leave of intakeLimit.
func (s *Scheduler) guessRoom() int {
	room := s.intakeLimit()
	for _, sh := range s.shares {
		room -= sh.inFlight
	}
	return room
}

// intakeLimit bounds what guests and guesses have in flight.
func (s *Scheduler) intakeLimit() int { return s.intake.most + int(leastRate*s.intakeSpan().Seconds()) }
