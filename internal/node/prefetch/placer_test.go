package prefetch

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/grid"
)

// placer returns a running placer for a host that holds nothing, and the fixture's image.
func (f *fixture) placer(share grid.Share) (*Placer, Release) {
	clear(f.held)
	f.got = [piece.Urgencies][]piece.Ref{}
	p := NewPlacer(f.fakeSwarm, f.config.CacheLimit, f.config.Log)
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

var third = grid.Share{Position: 1, Of: 3}

func TestAHostPlacesItsShareAsIdleWorkOnceItIsToldTo(t *testing.T) {
	scenario(t, func(f *fixture) {
		p, rc := f.placer(third)
		f.wantHeld()
		if p.Place(rc); !slices.Equal(p.Pending(), []string{"rc"}) {
			f.Errorf("pending: %v", p.Pending())
		}
		f.wantHeld(third)
		idle := len(f.got[piece.Idle])
		if sooner := slices.Concat(f.got[:piece.Idle]...); idle < imageCount/4 || len(sooner)+f.calls > 0 || len(p.Pending()) > 0 {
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
		p, rc := f.placer(grid.Share{Position: 0, Of: 1})
		p.Place(rc)
		synctest.Wait()
		p.SetShare(third) // the roster comes just after the attach
		f.wantHeld(third)
		half := grid.Share{Position: 0, Of: 2}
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
		p, rc := f.placer(grid.Share{Position: 0, Of: 1})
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

func TestAwaitChecksAfreshAndOutlastsLaterImages(t *testing.T) {
	scenario(t, func(f *fixture) {
		p, rc := f.placer(third)
		p.Place(rc)
		f.wantHeld(third)
		clear(f.held) // evicted
		done := make(chan error)
		go func() { done <- p.Await(f.Context(), rc) }()
		synctest.Wait()
		for i := range 2 * maxPlaced {
			p.Place(Release{fmt.Sprint("absent", i), piece.Name{byte(i)}, 1})
		}
		if len(p.Pending()) != maxPlaced+1 {
			f.Errorf("pending: %v", p.Pending())
		}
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

func TestTheSwarmHearsOfAGuestsNewPiecesEvenIfTheyAreHeld(t *testing.T) {
	scenario(t, func(f *fixture) {
		g := f.start().Guest()
		f.read(g, count(0, 10*busyBatch)...)
		if f.read(g, count(0, 10*busyBatch)...); f.busy != 10*busyBatch {
			f.Errorf("the swarm heard of %d pieces", f.busy)
		}
	})
}

func TestTheSwarmHearsOfPausesOnlyWhileAGuestBoots(t *testing.T) {
	scenario(t, func(f *fixture) {
		g := f.start().Guest()
		for i, pause := range []time.Duration{shortPause / 2, time.Second, 2 * time.Second, bootTime, time.Second} {
			time.Sleep(pause)
			f.read(g, i)
		}
		if !slices.Equal(f.pauses, []time.Duration{firstPause, time.Second, 2 * time.Second}) {
			f.Errorf("the swarm heard of %v", f.pauses)
		}
	})
}
