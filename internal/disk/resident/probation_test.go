package resident

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/slab"
)

// withGuests gives a set that has room for everything, and so many bytes of pieces. They share their content, to spare memory.
func withGuests(t *testing.T, guests, bytes int, test func(r *rig, boot []piece.Ref)) {
	withRig(t, 1000, 1, func(r *rig) {
		for range guests {
			defer r.AddGuest()()
		}
		boot := make([]piece.Ref, bytes/slab.Size*perSlab)
		for i := range boot {
			boot[i].Name = piece.Sum(binary.AppendUvarint(nil, uint64(i)))
			r.stored[boot[i].Name] = r.stored[r.refs[0].Name]
		}
		test(r, boot)
	})
}

// pass reads pieces as a steered guest does, and returns how many had to be decoded.
func (r *rig) pass(refs []piece.Ref) (decoded int) {
	before := r.Stats().Decoded
	for batch := range slices.Chunk(refs, 48) {
		r.arrive(r.Expect(batch, piece.Soon))
		r.read(batch)
	}
	return int(r.Stats().Decoded-before) / pieceSize
}

func TestMemoryIsReusedOnceEveryGuestHasPassed(t *testing.T) {
	withGuests(t, 1, allowance+20<<20, func(r *rig, boot []piece.Ref) {
		r.pass(boot)
		if r.backed() != allowance {
			r.t.Errorf("one boot took %d MiB", r.backed()>>20)
		}
		r.read(boot)
		if late := r.read(boot); late > 0 {
			r.t.Errorf("%d pieces that the guest came back for were not kept", late)
		}
	})
}

func TestPiecesWaitForTheGuestThatIsBehind(t *testing.T) {
	withGuests(t, 2, 2*allowance+20<<20, func(r *rig, boot []piece.Ref) {
		early, common := boot[:20*perSlab], boot[20*perSlab:]
		r.pass(early)
		for step := range slices.Chunk(common, 10*perSlab) {
			r.pass(step)
			r.pass(step)
		}
		if again := r.pass(early); again > 0 || r.backed() != 2*allowance {
			r.t.Errorf("the second guest had %d pieces decoded again, in %d MiB", again, r.backed()>>20)
		}
	})
}

func TestTheSetGrowsRatherThanGiveUpWhatAGuestHasYetToRead(t *testing.T) {
	withGuests(t, 2, 2*allowance+20<<20, func(r *rig, boot []piece.Ref) {
		r.pass(boot)
		if again := r.pass(boot); again > 0 {
			r.t.Errorf("the second guest had %d pieces decoded again", again)
		}
	})
}

func TestAShelfWaitsForAGuestThatHasReadOnlyAPartOfIt(t *testing.T) {
	withGuests(t, 1, allowance+20<<20, func(r *rig, boot []piece.Ref) {
		for shelf := range slices.Chunk(boot, perSlab) {
			r.arrive(r.Expect(shelf, piece.Soon))
			r.read(shelf[:perSlab/2])
			time.Sleep(passTime)
		}
		if late := r.read(boot); late > 0 {
			r.t.Errorf("%d pieces were decoded again", late)
		}
	})
}

func TestPiecesThatAGuestReadsAgainAndAgainAreKept(t *testing.T) {
	withGuests(t, 1, allowance+20<<20, func(r *rig, boot []piece.Ref) {
		busy := boot[:2*perSlab]
		r.read(busy)
		r.read(busy)
		r.pass(boot)
		if late := r.read(busy); late > 0 {
			r.t.Errorf("%d pieces were decoded again", late)
		}
	})
}

func TestPiecesForLaterBootsAreKeptEvenIfTheyWereNotDecodedInTime(t *testing.T) {
	withGuests(t, 1, allowance+20<<20, func(r *rig, boot []piece.Ref) {
		r.pass(boot)
		r.Expect(boot, piece.Bulk)
		r.pass(boot)
		if again := r.pass(boot); again > 0 {
			r.t.Errorf("the third boot had %d pieces decoded", again)
		}
	})
}
