package resident

import (
	"time"

	"swarmboot/internal/platform/slab"
)

// Probation frees nothing on a dense host, where the pieces that only one guest reads add up to more than the boot that all share.
// So a piece that nobody expected is a stray there, and the next strays reuse its memory. If a guest does come back for it,
// it is decoded once more and then kept. See journal/dense-hosts.md.
const (
	// denseGuests is the fewest whose allowances together exceed a boot.
	denseGuests = 5
	// strayAllowance is what all guests together may have in strays before any is given up.
	strayAllowance = 64 << 20
)

// spentStray returns the shelf of strays that a new one should replace, or nil if the set should grow instead.
func (a *arena) spentStray(now time.Duration) (victim *shelf) {
	held := 0
	for _, s := range a.shelves {
		if s.tenure != stray {
			continue
		}
		held += slab.Size
		if now-s.used >= passTime && s.pins.Load() == 0 && (victim == nil || s.used < victim.used) {
			victim = s
		}
	}
	if held < strayAllowance {
		return nil
	}
	return victim
}
