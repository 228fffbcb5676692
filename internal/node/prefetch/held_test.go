package prefetch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/test/must"
)

func TestAnImageCountsAsHeldUntilItsShareLeavesTheCache(t *testing.T) {
	scenario(t, func(f *fixture) {
		p, rc := f.placer(third)
		want := func(when string, held ...string) {
			f.Helper()
			time.Sleep(longestHold / 20)
			if !slices.Equal(p.Held(), held) {
				f.Errorf("%s, the host holds %v", when, p.Held())
			}
		}
		must.Pass(f, p.Await(f.Context(), rc))
		p.Calm.SetStorm(true)
		for i := range maxPlaced + 1 {
			p.Place(Release{fmt.Sprint("absent", i), piece.Name{byte(i)}, 1})
			want("while others boot", "rc")
		}
		p.SetShare(everything)
		want("with a larger share")
		p.SetShare(third)
		want("with its old share", "rc")
		f.mu.Lock()
		for _, e := range f.entries[len(f.entries)/2:] {
			delete(f.held, e.Ref.Name)
		}
		f.mu.Unlock()
		want("after an eviction")
	})
}

func TestTheLossOfOnePieceOfAShareIsNoticed(t *testing.T) {
	scenario(t, func(f *fixture) {
		p, rc := f.placer(everything)
		must.Pass(f, p.Await(f.Context(), rc))
		restarted := NewPlacer(p.PlacerConfig)
		restarted.SetShare(everything)
		restarted.Watch(rc)
		go restarted.Run(f.Context())
		time.Sleep(time.Minute)
		for _, held := range []bool{true, false, true} {
			f.mu.Lock()
			f.held[f.entries[7].Ref.Name] = held
			f.mu.Unlock()
			if p.Settled()["rc"] != held || p.Lost(rc.Digest) == held || slices.Contains(restarted.Held(), "rc") != held {
				f.Errorf("the piece is held: %v, but the placer has %v, and after a restart %v", held, p.Settled(), restarted.Held())
			}
		}
	})
}
