package goruntime

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestACrowdedNodeKeepsToOneThread(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	synctest.Test(t, func(t *testing.T) {
		var wait atomic.Int64
		setDisks := Processors(100, func() time.Duration { return time.Duration(wait.Load()) })
		setDisks(3)
		for _, step := range []struct {
			wait    time.Duration
			threads int
		}{{crowdedFrom / 2, 6}, {crowdedFrom, 1}, {crowdedFrom / 2, 1}, {0, 6}} {
			wait.Store(int64(step.wait))
			time.Sleep(2 * fitPeriod)
			if got := runtime.GOMAXPROCS(0); got != step.threads {
				t.Errorf("at a wait of %v there are %d threads, want %d", step.wait, got, step.threads)
			}
		}
		setDisks(0)
		time.Sleep(2 * fitPeriod)
	})
}

func TestManyDisksGetNoMoreThreadsThanAreAllowed(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	synctest.Test(t, func(t *testing.T) {
		setDisks := Processors(5, func() time.Duration { return 0 })
		setDisks(64)
		if got := runtime.GOMAXPROCS(0); got != 5 {
			t.Errorf("there are %d threads", got)
		}
		setDisks(0)
		time.Sleep(2 * fitPeriod)
	})
}
