package profile

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

func TestOnlyAFewPlansCompileAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var begun atomic.Int32
		release := make(chan struct{})
		p := newPlanner(nil, func(piece.Name) ([]Boot, error) {
			begun.Add(1)
			<-release
			return nil, nil
		})
		defer p.Close()
		var attaches sync.WaitGroup
		for image := range byte(3 * maxCompiling) {
			attaches.Go(func() {
				if _, err := p.Plan(t.Context(), store.Record{Digest: piece.Name{image}}); err != nil {
					t.Error(err)
				}
			})
		}
		if synctest.Wait(); begun.Load() != maxCompiling {
			t.Errorf("%d compile at once", begun.Load())
		}
		close(release)
		attaches.Wait()
	})
}
