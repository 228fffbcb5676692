package resident

import (
	"time"

	"swarmboot/internal/image/piece"
)

// A piece that takes starvedAfter by the clock to place and decode shows that the host is short of processors. Decoding ahead
// then gains nothing, and holds up the links that bring the pieces. So it stops for starvedWeight times as long, up to maxStarved.
const starvedAfter, starvedWeight, maxStarved = 100 * time.Millisecond, 50, 30 * time.Second

// noteDecoding takes the time at which the work on a piece began.
func (s *Set) noteDecoding(start time.Duration) {
	if now := s.now(); now-start > starvedAfter {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.starvedUntil = max(s.starvedUntil, now+min(starvedWeight*(now-start), maxStarved))
	}
}

// mayDecode reports whether a piece of that urgency is worth decoding now. It needs s.mu.
func (s *Set) mayDecode(size int, urgency piece.Urgency, now time.Duration) bool {
	return urgency == piece.Demand || now >= s.starvedUntil && (urgency == piece.Soon || s.hasRoom(size, now))
}
