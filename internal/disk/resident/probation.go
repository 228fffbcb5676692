package resident

import (
	"time"

	"swarmboot/internal/platform/slab"
)

// A booting guest reads a piece once, and then has it in its own page cache. So a newly decoded piece is on probation:
// once all of the host's guests have passed it, it makes way for a new one, long before the set is full.
// The first touch of memory can cost twice as much as decoding. See journal/probation.md.
//
// A piece is kept instead if a guest comes back for it, or if it is expected for later boots.
const (
	// allowance is what each guest may have on probation before any is given up, since guests return to some pieces.
	allowance = 208 << 20
	// Beyond that, a shelf is given up only once the last guest has read lastPass of it. Without that condition, two guests
	// that boot in opposite orders had a third of their pieces decoded twice, and with a fifth, up to a tenth.
	lastPass = 0.6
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
	held, most := int64(0), float64(guests-1)+lastPass
	for _, s := range a.shelves {
		if s.passes() >= float64(guests+1) {
			s.tenure = kept
		}
		if s.tenure == kept {
			continue
		}
		held += slab.Size
		if now-s.used >= passTime && s.pins.Load() == 0 && s.passes() > most {
			victim, most = s, s.passes()
		}
	}
	if held < guests*allowance {
		return nil
	}
	return victim
}
