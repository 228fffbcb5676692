package resident

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/slab"
)

const (
	pieceSize = 100 << 10
	perSlab   = slab.Size / (pieceSize + piece.Slack)
)

// rig is a set on a fake clock, and some pieces. The cache has them all, or none.
type rig struct {
	*Set
	t                  *testing.T
	refs               []piece.Ref
	stored             map[piece.Name][]byte
	cached             atomic.Bool
	starved, contended atomic.Bool
	limit              atomic.Int64
}

func withRig(t *testing.T, slabs, pieces int, test func(r *rig)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, stored: map[piece.Name][]byte{}}
		noise := rand.NewChaCha8([32]byte{})
		for range pieces {
			stored := make([]byte, 1+pieceSize)
			_, _ = noise.Read(stored[1:])
			ref := piece.Ref{Name: piece.Sum(stored)}
			r.refs, r.stored[ref.Name] = append(r.refs, ref), stored
		}
		r.limit.Store(int64(slabs) * slab.Size)
		r.Set = New(Config{
			Max: r.limit.Load(), Limit: func(int64) int64 { return r.limit.Load() }, Affords: r.affords,
			Has:  func(piece.Name) bool { return r.cached.Load() },
			Read: func(name piece.Name, _ []byte) ([]byte, bool) { return r.stored[name], r.cached.Load() },
		})
		defer r.Close()
		test(r)
	})
}

func (r *rig) affords(urgency piece.Urgency) bool {
	return !r.starved.Load() && (urgency <= piece.Soon || !r.contended.Load())
}

// borrow does as a guest does.
func (r *rig) borrow(ref piece.Ref) Loan {
	time.Sleep(time.Millisecond)
	loan, ok := r.Borrow(ref.Name)
	if !ok {
		var err error
		if loan, err = r.Decode(ref.Name, r.stored[ref.Name]); err != nil {
			r.t.Fatal(err)
		}
	}
	r.check(ref, loan)
	return loan
}

func (r *rig) check(ref piece.Ref, loan Loan) {
	r.t.Helper()
	if !bytes.Equal(loan.Read(0, int64(len(loan.Plain))), r.stored[ref.Name][1:]) {
		r.t.Fatal("wrong bytes")
	}
}

// read returns how many of the pieces had to be decoded while the guest waited.
func (r *rig) read(refs []piece.Ref) (late int) {
	before := r.Stats().Late
	for _, ref := range refs {
		r.borrow(ref).Return()
	}
	return int(r.Stats().Late-before) / pieceSize
}

func (r *rig) arrive(refs []piece.Ref) {
	for _, ref := range refs {
		r.Arrived(ref.Name, r.stored[ref.Name])
	}
}

// backed is what the set has of its pool.
func (r *rig) backed() int64 {
	taken, ready := r.arena.pool.Bytes()
	return taken + ready
}

func TestALoanOutlastsEvictionAndPressure(t *testing.T) {
	withRig(t, 3, 10*perSlab, func(r *rig) {
		loan := r.borrow(r.refs[0])
		r.read(r.refs[1:])
		r.check(r.refs[0], loan)
		r.limit.Store(0)
		time.Sleep(2 * tendEvery)
		r.read(r.refs[1:])
		r.check(r.refs[0], loan)
		loan.Return()
	})
}

func TestMemoryIsTakenWhenNeededAndGivenBackUnderPressure(t *testing.T) {
	withRig(t, 20, 8*perSlab, func(r *rig) {
		if r.backed() != 0 {
			r.t.Fatal("an empty set took memory")
		}
		if r.read(r.refs); r.Stats().Bytes != 8*slab.Size || r.read(r.refs) != 0 {
			r.t.Fatalf("%+v", r.Stats())
		}
		r.limit.Store(2 * slab.Size)
		if time.Sleep(2 * tendEvery); r.backed() > 2*slab.Size {
			r.t.Fatalf("%d bytes are still in memory", r.backed())
		}
		if r.read(r.refs[6*perSlab:]) != 0 {
			r.t.Fatal("the pieces that were read last did not stay")
		}
		r.limit.Store(20 * slab.Size)
		time.Sleep(2 * tendEvery)
		if r.read(r.refs); r.read(r.refs) != 0 {
			r.t.Fatal("the set did not grow again")
		}
	})
}

func TestASetThatTurnsOverFastGivesWayAsFast(t *testing.T) {
	withRig(t, 4, 2*shelvesPerCheck*perSlab, func(r *rig) {
		r.read(r.refs[:6*perSlab])
		r.limit.Store(2 * slab.Size)
		if r.read(r.refs[6*perSlab:]); r.now() >= tendEvery || r.backed() > 2*slab.Size {
			r.t.Fatalf("%d bytes are in memory after %v", r.backed(), r.now())
		}
	})
}

func TestNoPieceIsDecodedTwiceWhileThereIsRoom(t *testing.T) {
	withRig(t, 13, 12*perSlab, func(r *rig) {
		r.cached.Store(true)
		r.Expect(r.refs, piece.Bulk)
		var guests sync.WaitGroup
		for range 4 {
			guests.Go(func() { r.read(r.refs) })
		}
		r.arrive(r.refs)
		guests.Wait()
		if got := r.Stats().Decoded; got != int64(len(r.refs))*pieceSize {
			r.t.Fatalf("%+v", r.Stats())
		}
	})
}

func TestExpectedPiecesAreDecodedBeforeTheGuestAsks(t *testing.T) {
	withRig(t, 8, 90, func(r *rig) {
		arriving, cached, unexpected := r.refs[:30], r.refs[30:60], r.refs[60:]
		if missing := r.Expect(arriving, piece.Bulk); len(missing) != len(arriving) {
			r.t.Fatalf("%d pieces are said to be missing", len(missing))
		}
		r.arrive(arriving)
		r.arrive(unexpected)
		r.cached.Store(true)
		if missing := r.Expect(r.refs[:60], piece.Soon); len(missing) != 0 {
			r.t.Fatalf("%d pieces are said to be missing", len(missing))
		}
		if a, c, u := r.read(arriving), r.read(cached), r.read(unexpected); a != 0 || c != 0 || u != 30 {
			r.t.Fatalf("late: %d that arrived, %d from the cache, %d unexpected", a, c, u)
		}
	})
}

func TestOnlyWhatIsWantedSoonDisplacesWhatIsInUse(t *testing.T) {
	withRig(t, 2, 4*perSlab, func(r *rig) {
		inUse, next := r.refs[:2*perSlab], r.refs[2*perSlab:]
		r.read(inUse)
		r.Expect(next, piece.Bulk)
		if r.arrive(next); r.read(inUse) != 0 {
			r.t.Fatal("a bulk piece displaced one in use")
		}
		time.Sleep(2 * thrashTime)
		r.Expect(next, piece.Soon)
		if r.arrive(next); r.read(next) != 0 {
			r.t.Fatal("a piece that was wanted soon found no room")
		}
		time.Sleep(2 * staleAfter)
		r.Expect(inUse, piece.Bulk)
		if r.arrive(inUse); r.read(inUse) != 0 {
			r.t.Fatal("stale pieces kept their place")
		}
	})
}

func TestNothingIsDecodedAheadWhileTheSetThrashes(t *testing.T) {
	withRig(t, 2, 4*perSlab, func(r *rig) {
		next := r.refs[3*perSlab:]
		r.read(r.refs[:3*perSlab])
		before := r.Stats().Decoded
		r.Expect(next, piece.Soon)
		r.arrive(next)
		if r.Stats().Decoded != before {
			r.t.Fatal("a set that thrashes decoded ahead")
		}
		time.Sleep(2 * thrashTime)
		r.arrive(next)
		if r.read(next) != 0 {
			r.t.Fatal("a set that has stopped thrashing did not decode ahead")
		}
	})
}

func TestAMalformedPieceIsNeverLent(t *testing.T) {
	withRig(t, 2, 0, func(r *rig) {
		stored := piece.LZ4.Encode(nil, make([]byte, pieceSize))
		stored = stored[:len(stored)/2]
		name := piece.Sum(stored)
		r.Expect([]piece.Ref{{Name: name}}, piece.Soon)
		r.Arrived(name, stored)
		if _, ok := r.Borrow(name); ok {
			r.t.Fatal("it was lent")
		}
		if _, err := r.Decode(name, stored); err == nil {
			r.t.Fatal("it was decoded")
		}
	})
}

func TestNamesThatShareAKeyAreNotConfused(t *testing.T) {
	withRig(t, 2, 2, func(r *rig) {
		twin := r.refs[0]
		twin.Name[31]++
		r.stored[twin.Name] = r.stored[r.refs[1].Name]
		r.read([]piece.Ref{r.refs[0], twin, r.refs[0], twin})
	})
}

func TestPiecesForLaterDoNotTurnASmallWindowOver(t *testing.T) {
	withRig(t, 3, 12*perSlab, func(r *rig) {
		soon, later := r.refs[:6*perSlab], r.refs[6*perSlab:]
		r.read(soon[:4*perSlab])
		r.Expect(later, piece.Bulk)
		for i := 4 * perSlab; i < len(soon); i++ {
			r.read(soon[i : i+1])
			r.arrive(later[i : i+1])
		}
		if decoded := int(r.Stats().Decoded) / pieceSize; decoded != len(soon) {
			r.t.Fatalf("%d pieces were decoded, and the guest read %d", decoded, len(soon))
		}
	})
}

func TestPagesThatASocketMayHoldAreNeverWrittenAgain(t *testing.T) {
	withRig(t, 3, 10*perSlab, func(r *rig) {
		var pipe [2]int
		if err := unix.Pipe(pipe[:]); err != nil {
			r.t.Fatal(err)
		}
		defer unix.Close(pipe[0])
		defer unix.Close(pipe[1])
		r.read(r.refs[:1])
		loan := r.borrow(r.refs[0])
		pages := unix.Iovec{Base: &loan.Plain[0]}
		pages.SetLen(16 << 10)
		if _, err := unix.Vmsplice(pipe[1], []unix.Iovec{pages}, 0); err != nil || !loan.Lasting {
			r.t.Fatalf("lasting is %t: %v", loan.Lasting, err)
		}
		loan.Return()
		r.read(r.refs[1:])
		got := make([]byte, 16<<10)
		if _, err := unix.Read(pipe[0], got); err != nil || !bytes.HasPrefix(r.stored[r.refs[0].Name][1:], got) {
			r.t.Fatalf("the pipe's bytes changed: %v", err)
		}
		loan = r.borrow(r.refs[len(r.refs)-1])
		if loan.Return(); loan.Lasting || r.Stats().Bytes != 3*slab.Size {
			r.t.Fatalf("in a crowded set, lasting is %t; %+v", loan.Lasting, r.Stats())
		}
	})
}

func TestAContendedHostDecodesOnlyWhatGuestsAreAboutToRead(t *testing.T) {
	withRig(t, 20, 3*perSlab, func(r *rig) {
		arriving, steered, cached := r.refs[:perSlab], r.refs[perSlab:2*perSlab], r.refs[2*perSlab:]
		r.contended.Store(true)
		r.Expect(arriving, piece.Bulk)
		r.Expect(steered, piece.Soon)
		r.arrive(r.refs[:2*perSlab])
		r.cached.Store(true)
		r.Expect(cached, piece.Bulk)
		time.Sleep(2 * tendEvery)
		if stats := r.Stats(); stats.Decoded != perSlab*pieceSize || r.read(steered) != 0 {
			r.t.Fatalf("want only the steered pieces decoded: %+v", stats)
		}
		r.Expect(arriving, piece.Soon)
		synctest.Wait()
		if r.read(arriving) != 0 {
			r.t.Fatalf("steering did not bring the pieces that were put off: %+v", r.Stats())
		}
		r.contended.Store(false)
		time.Sleep(2 * tendEvery)
		if r.read(cached) != 0 {
			r.t.Fatalf("decoding ahead did not resume: %+v", r.Stats())
		}
	})
}

func TestAStarvedHostDecodesOnlyWhatGuestsRead(t *testing.T) {
	withRig(t, 20, 5*perSlab, func(r *rig) {
		arriving, cached := r.refs[:4*perSlab], r.refs[4*perSlab:]
		r.starved.Store(true)
		r.Expect(arriving, piece.Soon)
		r.arrive(arriving)
		r.cached.Store(true)
		r.Expect(cached, piece.Soon)
		if late := r.read(arriving); late != len(arriving) || r.Stats().Decoded != r.Stats().Late {
			r.t.Fatalf("%+v", r.Stats())
		}
		r.starved.Store(false)
		time.Sleep(2 * tendEvery)
		if r.read(cached) != 0 {
			r.t.Fatalf("decoding ahead did not resume: %+v", r.Stats())
		}
	})
}

func TestBorrowAllLendsEveryPieceOrNone(t *testing.T) {
	withRig(t, 2, 3, func(r *rig) {
		names, loans := []piece.Name{r.refs[0].Name, r.refs[1].Name, r.refs[2].Name}, make([]Loan, 3)
		r.read(r.refs[:2])
		if r.BorrowAll(loans, names) || r.arena.shelves[0].pins.Load() != 0 {
			t.Fatal("pieces were lent although one is missing")
		}
		r.read(r.refs[2:])
		if !r.BorrowAll(loans, names) {
			t.Fatal("nothing was lent")
		}
		for i, loan := range loans {
			r.check(r.refs[i], loan)
			loan.Return()
		}
	})
}
