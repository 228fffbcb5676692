package resident

import (
"swarmboot/internal/image/profile"
	"time"

	"swarmboot/internal/platform/slab"
)

// A booting guest reads a piece once, and then has it in its own page cache. So a newly decoded piece is on
// probation: its memory is used again once all guests have passed it, long before the set is full. That halves the memory that
// a cold host touches, whose first touch can cost more than the decoding. See journal/probation.md.
//
// A piece is kept instead if a guest comes back for it, or if it is expected for later boots.
const (
	// Shelves on probation may always take leastProbation bytes for each guest, since guests return to some pieces.
	// Shelves that guests have yet to pass may bring that up to mostProbation.
	leastProbation, mostProbation = 128 << 20, 240 << 20
	// passTime is how long a shelf must go unused before the guests that claimed it are taken to have read it.
	passTime = 250 * time.Millisecond
)

var kSlack,kLo,kHi=float64(profile.Knob("SL",50))/100,int64(profile.Knob("LO",192))<<20,int64(profile.Knob("HI",256))<<20
var kProb = profile.Knob("PROB",1)
// AddGuest counts a guest among the set's readers, until remove is called.
func (s *Set) AddGuest() (remove func()) {
	s.guests.Add(1)
	return func() { s.guests.Add(-1) }
}

// passes is how many times guests have read the shelf's average byte.
func (s *shelf) passes() float64 { return float64(s.read.Load()) / float64(s.filled) }

// spent returns the shelf on probation that a new one should replace, or nil if the set should grow instead.
// It is the one that most guests have passed, and among equals the least recently used.
func (a *arena) spent(guests int64, now time.Duration) (victim *shelf) {
	if kProb == 0 {
return nil
}
	nearlyAll := float64(guests) - kSlack
	var held int64
	var most float64
	for _, s := range a.shelves {
		if s.tenure != onProbation {
			continue
		}
		held += slab.Size
		if now-s.used < passTime || s.pins.Load() > 0 {
			continue
		}
		if passed := min(s.passes(), nearlyAll); victim == nil || passed > most || passed == most && s.used < victim.used {
			victim, most = s, passed
		}
	}
	if held >= guests*kHi || kProb == 1 && held >= guests*kLo && most == nearlyAll {
		return victim
	}
	return nil
}
