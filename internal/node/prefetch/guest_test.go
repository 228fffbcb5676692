package prefetch

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
)

func TestSteeringFollowsTheGuestInBatches(t *testing.T) {
	scenario(t, func(f *fixture) {
		order := slices.Concat(count(1000, 1100), count(0, 500))
		f.plan(order, order)
		g := f.start().Guest()
		f.read(g, 1095)
		f.want(piece.Soon, count(1096, 1100), count(0, firstWindow-4))
		before := f.calls
		f.read(g, count(0, 200)...)
		if got := f.take(piece.Soon); got[len(got)-1] < 199+steerWindow/2 || got[len(got)-1] > 199+steerWindow || f.calls-before > 25 {
			f.Errorf("%d calls asked for %v", f.calls-before, got)
		}
		f.read(g, 400)
		f.want(piece.Soon, count(401, 401+firstWindow))
	})
}

func TestGuestsThatReadTogetherAreSteeredOnce(t *testing.T) {
	scenario(t, func(f *fixture) {
		f.plan(count(0, 200), count(0, 200))
		image := f.start()
		first, second, late := image.Guest(), image.Guest(), image.Guest()
		decoded := 0
		image.Decode = func(refs []piece.Ref, _ piece.Urgency) []piece.Ref { decoded += len(refs); return refs }
		f.read(first, 0)
		f.read(second, 0)
		if decoded != firstWindow {
			f.Errorf("two guests had %d pieces decoded, want %d", decoded, firstWindow)
		}
		f.take(piece.Soon)
		f.read(second, 100)
		f.want(piece.Soon, count(101, 101+firstWindow))
		time.Sleep(steeredFor)
		decoded = 0
		if f.read(late, 0); decoded != firstWindow {
			f.Errorf("a late guest had %d pieces decoded, want %d", decoded, firstWindow)
		}
	})
}

func TestWhatFollowsAGuestMayExpireButThePlanMayNot(t *testing.T) {
	scenario(t, func(f *fixture) {
		f.plan(count(0, 200), count(0, 10))
		f.read(f.start().Guest(), 0)
		if steered := f.take(piece.Soon); len(steered) == 0 || f.guesses != len(steered) {
			f.Errorf("%d pieces are guesses; want only %v", f.guesses, steered)
		}
	})
}

func TestRarePiecesWaitUntilTheGuestEntersTheirRun(t *testing.T) {
	scenario(t, func(f *fixture) {
		f.plan(count(0, 200), count(0, 10))
		g := f.start().Guest()
		f.read(g, count(0, 10)...)
		f.want(piece.Soon, count(1, 10))
		f.want(piece.Bulk, count(0, 10))
		f.read(g, 10)
		f.want(piece.Soon, count(11, 11+firstWindow))
	})
}

func TestAGuestOnItsPlanReadsAheadOnlyInLongStrays(t *testing.T) {
	scenario(t, func(f *fixture) {
		f.plan(count(0, 100), count(0, 100))
		g := f.start().Guest()
		f.read(g, count(0, 100)...)
		f.take(piece.Soon)
		f.take(piece.Bulk)
		f.read(g, 3000, 2000, 2001, 2002, 2003, 2004)
		f.want(piece.Soon)
		f.want(piece.Bulk)
		f.read(g, 2005)
		f.want(piece.Soon, count(2006, 2008))
	})
}

func TestAGuestThatHasLeftItsPlanReadsAheadOnlyNearItsOtherReads(t *testing.T) {
	scenario(t, func(f *fixture) {
		f.plan(count(3999, 4000), count(3999, 4000))
		g := f.start().Guest()
		f.read(g, 3999)
		for i := range lostMemory {
			f.read(g, 50*i)
		}
		f.take(piece.Soon)
		f.read(g, 3000)
		f.want(piece.Soon)
		f.read(g, 3100)
		f.want(piece.Soon, count(3101, 3105))
	})
}

func TestALostGuestReadsAheadAtOnceAndRamps(t *testing.T) {
	for name, planned := range map[string][]int{"no plan": nil, "stale plan": count(3900, 4000)} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(f *fixture) {
				if planned != nil {
					f.plan(planned, planned)
				}
				g := f.start().Guest()
				for i := range lostMemory {
					f.read(g, 50*i)
				}
				f.take(piece.Soon)
				f.take(piece.Bulk)
				f.read(g, 2000)
				f.want(piece.Soon, count(2001, 2005))
				f.want(piece.Bulk)
				for i := range 100 { // two streams side by side
					f.read(g, 2001+i, 3000+i)
				}
				soon, bulk := f.take(piece.Soon), f.take(piece.Bulk)
				if !slices.Contains(soon, 2105) || slices.Contains(soon, 2110) || !slices.Contains(bulk, 2112) || slices.Max(bulk) > 3099+maxWindow/plainSize {
					f.Errorf("soon %v, bulk %v", soon, bulk)
				}
				f.read(g, imageCount-1)
				f.want(piece.Soon)
			})
		})
	}
}

func TestABootIsTheOrderOfFirstReads(t *testing.T) {
	scenario(t, func(f *fixture) {
		g := f.start().Guest()
		f.read(g, 7, 3, 7, 5)
		last := time.Now()
		time.Sleep(time.Second)
		f.read(g, 3)
		g.Close()
		f.read(g, 9)
		if got := g.Boot().Offsets; !slices.Equal(got, []int64{7 * plainSize, 3 * plainSize, 5 * plainSize}) || !g.LastNewPiece().Equal(last) {
			f.Errorf("boot %v, last new piece at %v", got, g.LastNewPiece())
		}
		if synctest.Wait(); f.forgotten != 1 {
			f.Error("a closed guest's prefetch is still queued")
		}
	})
}

func TestReadingAWholeLargeImageTakesBoundedMemory(t *testing.T) {
	scenario(t, func(f *fixture) {
		g, before := f.start().Guest(), liveHeap()
		var readers sync.WaitGroup
		for r := range 4 {
			readers.Go(func() {
				for i := range profile.MaxBootPieces {
					g.Touched(index.Entry{Offset: 1<<40 + int64(4*i+r)<<22, Length: plainSize})
				}
			})
		}
		readers.Wait()
		if grown, most := liveHeap()-before, int64(profile.MaxBootPieces/trailStep*stepCost); grown > most {
			f.Errorf("the guest takes %d bytes, and pays for %d", grown, most)
		}
		if _, err := g.Boot().MarshalBinary(); err != nil || g.seen.count > profile.MaxBootPieces || len(g.ahead.streams) > maxStreams {
			f.Errorf("%d pieces, %d streams: %v", g.seen.count, len(g.ahead.streams), err)
		}
	})
}

type deafSwarm struct{ *fakeSwarm }

func (deafSwarm) Prefetch(uint64, []piece.Ref, piece.Urgency) {}

// BenchmarkTouched times first reads, without the swarm's share of the work.
func BenchmarkTouched(b *testing.B) {
	for _, name := range []string{"planned", "blind"} {
		b.Run(name, func(b *testing.B) {
			f := newFixture(b)
			if name == "planned" {
				f.plan(count(0, imageCount), count(0, imageCount))
			}
			f.config.Swarm = deafSwarm{f.fakeSwarm}
			m := New(f.config)
			defer m.Close()
			<-m.planned
			var g *Guest
			for i := 0; b.Loop(); i++ {
				if i%imageCount == 0 {
					g = m.Guest()
				}
				g.Touched(f.entries[i%imageCount])
			}
		})
	}
}

func TestAStrayReadInThePlanMakesLittleUrgent(t *testing.T) {
	scenario(t, func(f *fixture) {
		f.plan(count(0, 1000), count(0, 1000))
		g := f.start().Guest()
		f.read(g, count(0, 200)...)
		f.take(piece.Soon)
		f.read(g, count(700, 704)...)
		f.want(piece.Soon, count(701, 702+2*firstWindow))
		f.read(g, count(200, 300)...) // the guest's own place has kept its window
		if got := f.take(piece.Soon); got[len(got)-1] < 299+steerWindow/2 {
			f.Errorf("after the stray read, steering asked only for %v", got)
		}
	})
}
