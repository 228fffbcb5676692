package store

import (
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// The images of these tests have this many pieces, four to a pack, and a pack is one read.
const rereadPieces, rereadPacks = 640, 160

// slowDevice takes a while for each read of the Proofs that are on it, and counts those.
type slowDevice struct {
	*Store
	takes time.Duration
	reads atomic.Int64
}

func newSlowDevice(t *testing.T, takes time.Duration, images ...testImage) *slowDevice {
	d := &slowDevice{Store: open(t, crashfs.New(1), "store"), takes: takes}
	for _, m := range images {
		w := must.Get(d.NewWriter())
		for _, stored := range m.pieces {
			must.Pass(t, w.Add(piece.Sum(stored), stored))
			time.Sleep(time.Millisecond) // packs are ordered by their times
		}
		must.Pass(t, w.Commit(), d.Bind(m.Record))
	}
	return d
}

func (d *slowDevice) lease(t *testing.T) *Lease {
	l := must.Get(d.NewLease(t.Context()))
	t.Cleanup(l.Close)
	l.Proof.Yield = func(ctx context.Context, _ bool) {
		if retry.Sleep(ctx, d.takes) {
			d.reads.Add(1)
		}
	}
	return l
}

type check func(context.Context, Record) ([]piece.Ref, error)

// timed runs a check that must find nothing.
func timed(t *testing.T, c check, m testImage) time.Duration {
	began := time.Now()
	if damaged, err := c(t.Context(), m.Record); err != nil || len(damaged) > 0 {
		t.Errorf("%s has %d damaged pieces: %v", m.Name, len(damaged), err)
	}
	return time.Since(began)
}

func TestOneReadingServesEveryCommitThatWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		base := newImage("base", 0, rereadPieces, 1)
		d := newSlowDevice(t, time.Second, base)
		var commits sync.WaitGroup
		for range 16 {
			l := d.lease(t)
			commits.Go(func() { timed(t, l.Proof.DamagedOld, base) })
			time.Sleep(time.Second / 2)
		}
		commits.Wait()
		if reads := d.reads.Load(); reads > 2*rereadPacks {
			t.Errorf("16 commits made %d reads of %d packs", reads, rereadPacks)
		}
	})
}

func TestAReadingFromBeforeAProofDoesNotServeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		base := newImage("base", 0, rereadPieces, 1)
		for _, rotten := range [][]byte{base.pieces[0], base.pieces[rereadPieces/4]} {
			d := newSlowDevice(t, time.Second, base)
			var first sync.WaitGroup
			l := d.lease(t)
			first.Go(func() { must.Get(l.Proof.DamagedOld(t.Context(), base.Record)) })
			time.Sleep(rereadPacks / rereadTurns / 2 * time.Second)
			synctest.Wait()
			flip(t, d.Store, rotten)
			if damaged := must.Get(d.lease(t).Proof.DamagedOld(t.Context(), base.Record)); len(damaged) != 1 || damaged[0].Name != piece.Sum(rotten) {
				t.Errorf("the later proof lists %v", damaged)
			}
			first.Wait()
		}
	})
}

func TestAReleaseIsReadFirstAndASmallImageWaitsForNoLargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		base, release, small := newImage("base", 0, rereadPieces, 1), newImage("release", 1000, 1000+rereadPieces, 1), newImage("small", 2000, 2016, 1)
		d := newSlowDevice(t, time.Second, base, release, small)
		alone := timed(t, d.lease(t).Proof.DamagedUrgently, release)
		var commits sync.WaitGroup
		defer commits.Wait()
		for range 16 {
			l := d.lease(t)
			commits.Go(func() { timed(t, l.Proof.DamagedOld, base) })
		}
		time.Sleep(time.Second / 2)
		if beside := timed(t, d.lease(t).Proof.DamagedUrgently, release); beside > alone {
			t.Errorf("the release took %v beside commits, and %v alone", beside, alone)
		}
		if took := timed(t, d.lease(t).Proof.DamagedOld, small); took > alone/4 {
			t.Errorf("the small image took %v, and a large one %v", took, alone)
		}
	})
}

func TestAProofOutlastsTheOneThatReadForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		base := newImage("base", 0, rereadPieces, 1)
		d := newSlowDevice(t, time.Second, base)
		flip(t, d.Store, base.pieces[rereadPieces/2])
		first, second := d.lease(t), d.lease(t)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second/2)
		defer cancel()
		go first.Proof.DamagedOld(ctx, base.Record) //nolint:errcheck // it is cut off
		synctest.Wait()
		if damaged := must.Get(second.Proof.DamagedOld(t.Context(), base.Record)); len(damaged) != 1 {
			t.Errorf("the proof lists %v", damaged)
		}
	})
}

// deal has some origins' Proofs hear each other, until cut.
func deal(t *testing.T, proofs ...*Proof) (cut func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var talking sync.WaitGroup
	for i, from := range proofs {
		from.Deal(Seat{i, len(proofs)})
		for _, to := range slices.Delete(slices.Clone(proofs), i, i+1) {
			heard, told := io.Pipe()
			talking.Go(func() {
				told.CloseWithError(from.Tell(ctx, func(keys []byte) error {
					for part := range slices.Chunk(keys, 23) { // a stream may split a key
						must.Get(told.Write(part))
					}
					return nil
				}))
			})
			talking.Go(func() { _ = to.Hear(heard) })
		}
	}
	cut = func() { cancel(); talking.Wait() }
	t.Cleanup(cut)
	return cut
}

func TestOriginsShareAReleasesRereadingByTheirSpeeds(t *testing.T) {
	for _, speeds := range [][]int{{1, 1}, {1, 4}, {4, 1}, {1, 1, 1}, {1, 1, 1, 1}} {
		synctest.Test(t, func(t *testing.T) {
			base, all := newImage("base", 0, rereadPieces, 1), 0
			var proofs []*Proof
			for _, speed := range speeds {
				proofs, all = append(proofs, newSlowDevice(t, time.Second/time.Duration(speed), base).lease(t).Proof), all+speed
			}
			deal(t, proofs...)
			ideal := rereadPacks / rereadTurns * time.Second / time.Duration(all)
			var origins sync.WaitGroup
			for _, p := range proofs {
				origins.Go(func() {
					if took := timed(t, p.DamagedDealt, base); took > ideal*5/4+time.Second {
						t.Errorf("with speeds of %v it took %v, and could take %v", speeds, took, ideal)
					}
				})
			}
			origins.Wait()
		})
	}
}

func TestADealtRereadingFindsRotThatEveryOriginHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		base := newImage("base", 0, rereadPieces, 1)
		for _, rotten := range [][]byte{base.pieces[0], base.pieces[rereadPieces/2], base.pieces[rereadPieces-1]} {
			var proofs []*Proof
			for range 2 {
				d := newSlowDevice(t, time.Second, base)
				flip(t, d.Store, rotten)
				proofs = append(proofs, d.lease(t).Proof)
			}
			deal(t, proofs...)
			var origins sync.WaitGroup
			for _, p := range proofs {
				origins.Go(func() {
					if damaged := must.Get(p.DamagedDealt(t.Context(), base.Record)); len(damaged) != 1 || damaged[0].Name != piece.Sum(rotten) {
						t.Errorf("an origin lists %v", damaged)
					}
				})
			}
			origins.Wait()
		}
	})
}

func TestAnotherOriginsReadingCountsOnlyForADealAndWhileItIsHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		base := newImage("base", 0, rereadPieces, 1)
		for _, cutOff := range []bool{false, true} {
			rotting := newSlowDevice(t, time.Second, base)
			flip(t, rotting.Store, base.pieces[rereadPieces-1])
			own, other := rotting.lease(t).Proof, newSlowDevice(t, time.Second, base).lease(t).Proof
			cut := deal(t, own, other)
			var reading sync.WaitGroup
			reading.Go(func() { timed(t, other.DamagedDealt, base) })
			last := own.DamagedDealt
			if cutOff {
				time.AfterFunc(3*time.Second, cut)
			} else {
				timed(t, own.DamagedDealt, base)
				last = own.DamagedOld
			}
			if damaged := must.Get(last(t.Context(), base.Record)); len(damaged) != 1 {
				t.Errorf("cutOff is %v, and the origin lists %v", cutOff, damaged)
			}
			reading.Wait()
		}
	})
}
