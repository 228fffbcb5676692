package resident

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/image/piece"
)

func TestOnlyAQueueThatHasAlmostStoppedIsLeft(t *testing.T) {
	for hold, leaves := range map[time.Duration]bool{10 * time.Millisecond: false, 150 * time.Millisecond: true, time.Hour: true} {
		synctest.Test(t, func(t *testing.T) {
			s := &Set{config: Config{Has: func(piece.Name) bool { return true }}, turns: newTurns()}
			var left atomic.Int64
			var reads sync.WaitGroup
			for range 100 * cap(s.turns.reading) {
				reads.Go(func() {
					began, served := time.Now(), false
					if s.InTurn(piece.Name{}, func() { served = true; time.Sleep(hold) }); served {
						return
					}
					if left.Add(1); time.Since(began) != turnTimeout {
						t.Errorf("a read left after %v", time.Since(began))
					}
				})
			}
			reads.Wait()
			if (left.Load() > 0) != leaves {
				t.Errorf("with turns of %v, %d reads left the queue", hold, left.Load())
			}
		})
	}
}
