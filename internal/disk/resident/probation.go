package resident

import (
	"time"

	"swarmboot/internal/platform/slab"
)

// A booting guest reads a piece once, and then has it in its own page cache. So a newly decoded piece is on probation:
// such pieces share an allowance for each guest, and those that guests have read most make way for new ones. The first touch
// of memory can cost more than decoding, and keeping a piece saves one decoding for each other guest. See journal/probation.md.
//
// A piece is kept instead if a guest comes back for it, or if it is expected for later boots.
const (
	// With this allowance, two Linux guests that boot in different orders have about a tenth of their pieces decoded twice.
	allowance = 240 << 20
	// passTime is how long a shelf must go unused before the guests are taken to have moved on.
	passTime = 250 * time.Millisecond
)

// AddGuest counts a guest among the set's readers, until remove is called.
func (s *Set) AddGuest() (remove func()) {
	s.guests.Add(1)
	return func() { s.guests.Add(-1) }
}

// passes is how many times guests have read the shelf's average byte.
func (s *shelf) passes() float64 { return float64(s.read.Load()) / float64(s.filled) }

// spent returns the shelf on probation that a new one should replace, or nil if the set should grow instead.
// A shelf that has clearly been read more than once for each guest has passed its probation.
func (a *arena) spent(guests int64, now time.Duration) (victim *shelf) {
	if a.held() < guests*allowance {
		return nil
	}
	var held int64
	for _, s := range a.shelves {
		if s.passes() >= float64(guests+1) {
			s.tenure = kept
		}
		if s.tenure == kept {
			continue
		}
		held += slab.Size
		if now-s.used >= passTime && s.pins.Load() == 0 && (victim == nil || s.passes() > victim.passes()) {
			victim = s
		}
	}
	if held < guests*allowance {
		return nil
	}
	return victim
}
