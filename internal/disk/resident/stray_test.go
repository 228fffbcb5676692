package resident

import (
	"testing"
	"testing/synctest"

	"swarmboot/internal/image/piece"
)

func TestStraysReuseTheirMemoryUntilAGuestComesBack(t *testing.T) {
	withGuests(t, denseGuests, 2*strayAllowance, func(r *rig, private []piece.Ref) {
		r.read(private)
		if r.backed() != strayAllowance {
			r.t.Errorf("pieces that were read once took %d MiB", r.backed()>>20)
		}
		r.read(private)
		if late := r.read(private); late > 0 {
			r.t.Errorf("%d pieces that a guest came back for were not kept", late)
		}
	})
}

func TestStraysDoNotDisplaceTheBootThatGuestsShare(t *testing.T) {
	withGuests(t, denseGuests, 3*strayAllowance, func(r *rig, all []piece.Ref) {
		boot, private := all[:len(all)/2], all[len(all)/2:]
		r.pass(boot)
		r.read(private)
		if again := r.pass(boot); again > 0 {
			r.t.Errorf("the second guest had %d pieces decoded again", again)
		}
	})
}

func TestItTakesTwoGuestsToHaveAStrayDecodedForLaterBoots(t *testing.T) {
	withGuests(t, denseGuests, 2*strayAllowance, func(r *rig, private []piece.Ref) {
		r.cached.Store(true)
		r.read(private)
		before := r.Stats().Decoded
		r.Expect(private, piece.Bulk)
		synctest.Wait()
		if again := r.Stats().Decoded - before; again > 0 {
			r.t.Errorf("%d MiB that only one guest had read were decoded again", again>>20)
		}
		r.Expect(private, piece.Bulk)
		synctest.Wait()
		if late := r.read(private); late > 0 {
			r.t.Errorf("%d pieces that two guests had named were not ready", late)
		}
	})
}
