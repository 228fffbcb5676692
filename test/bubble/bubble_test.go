package bubble

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// N2980: with the race detector on several threads, this crashes in Go's runtime.
func TestTimersThatAreDueTogetherAllFire(t *testing.T) {
	Test(t, func(t *testing.T) {
		const goroutines, rounds = 8, 20_000
		var fired atomic.Int64
		var all sync.WaitGroup
		for range goroutines {
			all.Go(func() {
				for range rounds {
					<-time.After(0)
					fired.Add(1)
				}
			})
		}
		all.Wait()
		if fired.Load() != goroutines*rounds {
			t.Errorf("%d timers fired", fired.Load())
		}
	})
}
