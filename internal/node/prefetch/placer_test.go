package prefetch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/grid"
	"swarmboot/internal/swarm/sched"
	"swarmboot/test/must"
)

// placer returns a running placer for a host that holds nothing, and the fixture's image. It does not fill, unless a change lets it.
func (f *fixture) placer(share grid.Share, changes ...func(*PlacerConfig)) (*Placer, Release) {
	clear(f.held)
	f.got = [piece.Urgencies][]piece.Ref{}
	config := PlacerConfig{
		Swarm: f.fakeSwarm, CacheLimit: f.config.CacheLimit, Calm: NewCalm(func(sched.Yield, bool) {}), Log: f.config.Log,
		Plan:    func(context.Context, Release) piece.Ref { return f.config.Plan },
		WasRead: func(piece.Name) bool { return false },
		IsRoot:  isRoot, OnPlaced: func() {}, InUse: func() bool { return true },
		WatchCache: f.watch,
		Decode: func(refs []piece.Ref, _ piece.Urgency) []piece.Ref {
			return slices.DeleteFunc(refs, func(ref piece.Ref) bool { return f.Has(ref.Name) })
		},
	}
	for _, change := range changes {
		change(&config)
	}
	p := NewPlacer(config)
	p.SetShare(share)
	go p.Run(f.Context())
	return p, Release{"rc", f.config.Index.Digest(), f.config.Index.Size()}
}

// wantHeld lets an hour pass, and checks that the host holds exactly the data pieces of some shares.
func (f *fixture) wantHeld(shares ...grid.Share) {
	f.Helper()
	time.Sleep(time.Hour)
	for n, e := range f.entries {
		if want := slices.ContainsFunc(shares, func(s grid.Share) bool { return s.Holds(e.Ref.Name.Key()) }); f.Has(e.Ref.Name) != want {
			f.Fatalf("piece %d is held: %v", n, !want)
		}
	}
}

// shareOf returns the share of one host in a row of so many.
func shareOf(position, hosts int) grid.Share {
	row := make([]grid.Member, hosts)
	for i := range row {
		row[i].Addr = string(rune('a' + i))
	}
	return grid.New(row).View(row[position].Addr).Share()
}

var third = shareOf(1, 3)

// isRoot picks a quarter of any share.
func isRoot(key uint64) bool { return key%4 == 0 }

func TestAShareOfMorePiecesThanTheCacheCanListHasNoRoom(t *testing.T) {
	scenario(t, func(f *fixture) {
		const most = 64
		p, rc := f.placer(third, func(c *PlacerConfig) { c.MaxPieces = most })
		err := p.Await(f.Context(), rc)
		f.mu.Lock()
		defer f.mu.Unlock()
		if !errors.Is(err, ErrNoRoom) || len(f.held) > most {
			f.Errorf("it fetched %d pieces, and ended with %v", len(f.held), err)
		}
	})
}

func TestAHostPlacesItsShareAsIdleWorkOnceItIsToldTo(t *testing.T) {
	scenario(t, func(f *fixture) {
		p, rc := f.placer(third)
		f.wantHeld()
		if p.Place(rc); !slices.Equal(p.Pending(), []string{"rc"}) {
			f.Errorf("pending: %v", p.Pending())
		}
		f.wantHeld(third)
		idle := len(f.got[piece.Idle])
		if sooner := slices.Concat(f.got[:piece.Idle]...); idle < imageCount/4 || len(sooner)+len(slices.Concat(f.queued[:piece.Idle]...)) > 0 || len(p.Pending()) > 0 {
			f.Errorf("%d pieces came as idle work and %d sooner; pending: %v", idle, len(sooner), p.Pending())
		}
		p.Place(rc)
		p.SetShare(third)
		if f.wantHeld(third); len(f.got[piece.Idle]) != idle {
			f.Error("the index was read again, though nothing had changed")
		}
	})
}

func TestPlacingFollowsTheRow(t *testing.T) {
	scenario(t, func(f *fixture) {
		p, rc := f.placer(shareOf(0, 1))
		p.Place(rc)
		synctest.Wait()
		p.SetShare(third) // the roster comes just after the attach
		f.wantHeld(third)
		half := shareOf(0, 2)
		p.SetShare(half)
		f.wantHeld(third, half)
		p.SetShare(grid.Share{})
		f.wantHeld(third, half)
	})
}

func TestPlacingResumesAfterAnOutageUnlessTheImageIsDropped(t *testing.T) {
	for _, dropped := range []bool{false, true} {
		scenario(t, func(f *fixture) {
			f.setDown(true)
			p, rc := f.placer(third)
			p.Place(rc)
			f.wantHeld()
			want := []grid.Share{third}
			if dropped {
				p.Drop(rc.Digest)
				want = nil
			}
			f.setDown(false)
			f.wantHeld(want...)
		})
	}
}

func TestPlacingTakesAtMostAQuarterOfTheCache(t *testing.T) {
	scenario(t, func(f *fixture) {
		f.config.CacheLimit = 4 * 1000 * storedEach
		p, rc := f.placer(shareOf(0, 1))
		if err := p.Await(f.Context(), rc); !errors.Is(err, ErrNoRoom) {
			f.Errorf("Await: %v", err)
		}
		var held int64
		for name := range f.held {
			if _, isData := f.numbers[name]; isData {
				held += storedEach
			} else {
				held += int64(len(f.pieces[name]))
			}
		}
		if held > 1001*storedEach || held < 999*storedEach {
			f.Errorf("the host holds %d bytes", held)
		}
	})
}

func TestAnEarlierOrderThatComesLateStaysBehind(t *testing.T) {
	scenario(t, func(f *fixture) {
		p, rc := f.placer(third)
		p.Calm.SetStorm(true)
		p.PlaceOrdered(rc, time.Now())
		for i := range 2 * maxPlaced {
			earlier, asked := Release{fmt.Sprint("absent", i), piece.Name{byte(i)}, 1}, time.Now().Add(-time.Second)
			p.PlaceOrdered(earlier, asked)
			go p.AwaitOrdered(f.Context(), earlier, asked) //nolint:errcheck // it waits until the test ends
			synctest.Wait()
		}
		if pending := p.Pending(); pending[0] != rc.Name || len(pending) != 1+2*maxPlaced {
			f.Errorf("pending: %v", pending)
		}
	})
}

func TestAwaitChecksAfreshAndOutlastsLaterImages(t *testing.T) {
	scenario(t, func(f *fixture) {
		p, rc := f.placer(third)
		p.Place(rc)
		f.wantHeld(third)
		clear(f.held) // evicted
		p.Calm.SetStorm(true)
		done := make(chan error)
		go func() { done <- p.Await(f.Context(), rc) }()
		synctest.Wait()
		for i := range 2 * maxPlaced {
			p.Place(Release{fmt.Sprint("absent", i), piece.Name{byte(i)}, 1})
		}
		if len(p.Pending()) != maxPlaced+1 {
			f.Errorf("pending: %v", p.Pending())
		}
		p.Calm.SetStorm(false)
		if err := <-done; err != nil {
			f.Fatal(err)
		}
		f.wantHeld(third)

		absent := Release{"absent", piece.Name{99}, 1}
		time.AfterFunc(time.Hour, func() { p.Drop(absent.Digest) })
		if err := p.Await(f.Context(), absent); !errors.Is(err, errDropped) {
			f.Errorf("Await of an image that is removed: %v", err)
		}
	})
}

func TestAwaitFailsUnlessTheShareIsOnTheDisk(t *testing.T) {
	readOnly := errors.New("read-only file system")
	for want, sicken := range map[error]func(*fixture){
		ErrNotKept: func(f *fixture) { f.forgets = func(name piece.Name) bool { return name[31] < 16 } },
		readOnly:   func(f *fixture) { f.unsynced, f.fault = true, readOnly },
	} {
		scenario(t, func(f *fixture) {
			sicken(f)
			p, rc := f.placer(third)
			if err := p.Await(f.Context(), rc); !errors.Is(err, want) || p.Settled()[rc.Name] {
				f.Errorf("Await: %v; settled: %v; want %v", err, p.Settled(), want)
			}
			f.mu.Lock()
			f.forgets, f.unsynced, f.fault = nil, false, nil
			f.mu.Unlock()
			if err := p.Await(f.Context(), rc); err != nil {
				f.Errorf("Await, with the disk mended: %v", err)
			}
			f.wantHeld(third)
		})
	}
}

var everything = shareOf(0, 1)

func mayFill(c *PlacerConfig) { c.FillLimit = 1 << 30 }

// order returns the data pieces that were fetched as idle work, by their first request.
func (f *fixture) order() (numbers []int) {
	seen := map[int]bool{}
	for _, ref := range f.queued[piece.Idle] {
		if n, isData := f.numbers[ref.Name]; isData && !seen[n] {
			seen[n], numbers = true, append(numbers, n)
		}
	}
	return numbers
}

func TestAHostFetchesItsShareThenWhatBootsReadThenTheRest(t *testing.T) {
	scenario(t, func(f *fixture) {
		known := count(3000, 3500)
		f.plan(known, known[:1])
		p, rc := f.placer(third, mayFill)
		p.Place(rc)
		f.wantHeld(everything)
		tier := func(n int) int {
			if third.Holds(f.entries[n].Ref.Name.Key()) {
				return 0
			} else if slices.Contains(known, n) {
				return 1
			}
			return 2
		}
		if order := f.order(); len(order) != imageCount || !slices.IsSortedFunc(order, func(a, b int) int { return tier(a) - tier(b) }) {
			f.Errorf("the pieces were asked for in this order: %v", order)
		}
		if len(p.Unfinished()) > 0 || len(slices.Concat(f.got[:piece.Idle]...)) > 0 {
			f.Errorf("unfinished: %v; not all was idle work", p.Unfinished())
		}
	})
}

func TestAnImageThatDoesNotFitGetsOnlyItsShareAndWhatBootsRead(t *testing.T) {
	scenario(t, func(f *fixture) {
		known := count(3000, 3300)
		f.plan(known, known[:1])
		f.room = imageCount * storedEach * 5 / 4
		p, rc := f.placer(third, mayFill)
		p.Place(rc)
		time.Sleep(time.Hour)
		for n, e := range f.entries {
			if want := third.Holds(e.Ref.Name.Key()) || slices.Contains(known, n); f.Has(e.Ref.Name) != want {
				f.Fatalf("piece %d is held: %v", n, !want)
			}
		}
	})
}

func TestAwaitDoesNotWaitForTheRestOfTheImage(t *testing.T) {
	scenario(t, func(f *fixture) {
		p, rc := f.placer(third, mayFill, func(c *PlacerConfig) {
			c.Plan = func(context.Context, Release) piece.Ref { time.Sleep(time.Minute); return piece.Ref{} }
		})
		must.Pass(f, p.Await(f.Context(), rc))
		if !p.Settled()[rc.Name] || len(p.Unfinished()) != 1 {
			f.Errorf("settled: %v; unfinished: %v", p.Settled(), p.Unfinished())
		}
		f.wantHeld(everything)
	})
}

func TestThePlacerDoesNotEvenReadAnIndexDuringAStorm(t *testing.T) {
	scenario(t, func(f *fixture) {
		p, rc := f.placer(third, mayFill)
		p.Calm.SetStorm(true)
		p.Place(rc)
		time.Sleep(longestHold - time.Second)
		synctest.Wait()
		if len(f.got[piece.Idle]) > 0 {
			f.Errorf("%d pieces were read", len(f.got[piece.Idle]))
		}
		p.Calm.SetStorm(false)
		f.wantHeld(everything)
	})
}

func TestAShareOfAnImageThatWasLetGoIsNotSaidToBePlaced(t *testing.T) {
	p := NewPlacer(PlacerConfig{})
	for i := range maxPlaced + 1 {
		p.Place(Release{Digest: piece.Name{byte(i)}})
	}
	if _, pending, failed := p.Share(piece.Name{0}); !pending && !failed {
		t.Error("its share counts as placed, although nothing will fetch it")
	}
}

func TestAHostWithNoRoomForItsRacksCopyKeepsItsShareOfTheRow(t *testing.T) {
	share := grid.New([]grid.Member{{Addr: "a", Rack: "1"}, {Addr: "b", Rack: "2"}, {Addr: "c", Rack: "3"}}).View("b").Share()
	for room, want := range map[int64]error{imageCount * 2 / 3: ErrNoRoom, imageCount * 2: nil} {
		scenario(t, func(f *fixture) {
			f.config.CacheLimit = 4 * room * storedEach
			p, rc := f.placer(share)
			if err := p.Await(f.Context(), rc); !errors.Is(err, want) {
				f.Errorf("Await: %v", err)
			}
			for n, e := range f.entries {
				if held := f.Has(e.Ref.Name); held != (want == nil || share.HoldsForRow(e.Ref.Name.Key())) {
					f.Fatalf("with room for %d pieces, piece %d is held: %v", room, n, held)
				}
			}
		})
	}
}

func TestAHostPlacesItsShareButFillsOnlyOnceTheOthersHaveTheirs(t *testing.T) {
	scenario(t, func(f *fixture) {
		p, rc := f.placer(third, func(c *PlacerConfig) { c.FillLimit = f.config.CacheLimit })
		p.Calm.SetPlacing(true)
		p.Place(rc)
		f.wantHeld(third)
		p.Calm.SetPlacing(false)
		f.wantHeld(shareOf(0, 1))
	})
}

func TestAHostCountsAsPlacedFromAQuarterOfItsShare(t *testing.T) {
	scenario(t, func(f *fixture) {
		held := make(chan int, 2)
		share := func() []int {
			return slices.DeleteFunc(count(0, imageCount), func(n int) bool { return !f.inShare(n) })
		}
		p, rc := f.placer(third, func(c *PlacerConfig) {
			c.OnPlaced = func() {
				held <- len(slices.DeleteFunc(share(), func(n int) bool { return !f.Has(f.entries[n].Ref.Name) }))
			}
		})
		p.Place(rc)
		if got, all := <-held, len(share()); got < all/5 || got > all/3 {
			f.Errorf("it said so with %d of %d pieces", got, all)
		}
	})
}
