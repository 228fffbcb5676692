package goruntime

import (
	"runtime"
	"testing"
	"time"
)

func TestACrowdedNodeKeepsToOneThread(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(16))
	processors := NewProcessors(100)
	processors.SetDisks(3)
	for _, step := range []struct {
		wait    time.Duration
		threads int
	}{{crowdedFrom / 2, 6}, {crowdedFrom, 1}, {crowdedFrom / 2, 1}, {0, 6}} {
		processors.SetWait(step.wait)
		if got := runtime.GOMAXPROCS(0); got != step.threads {
			t.Errorf("at a wait of %v there are %d threads, want %d", step.wait, got, step.threads)
		}
	}
}

func TestManyDisksGetNoMoreThreadsThanAreAllowed(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(16))
	NewProcessors(5).SetDisks(64)
	if got := runtime.GOMAXPROCS(0); got != 5 {
		t.Errorf("there are %d threads", got)
	}
}

func TestDisksThatOutnumberTheCoresShareAFewThreads(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(16))
	processors := NewProcessors(100)
	for _, step := range []struct{ disks, threads, dedicated int }{{1, 4, 2}, {8, 16, 8}, {9, 8, 0}, {200, 8, 0}, {3, 6, 3}} {
		processors.SetDisks(step.disks)
		if got := runtime.GOMAXPROCS(0); got != step.threads || Dedicated() != step.dedicated {
			t.Errorf("%d of %d threads are dedicated, want %+v", Dedicated(), got, step)
		}
	}
}

func TestABusyNodeGetsMoreThreadsAndGivesThemBackLate(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(16))
	processors := NewProcessors(100)
	for _, step := range []struct{ busy, threads int }{{2, 4}, {3, 6}, {5, 10}, {4, 10}, {12, 16}, {2, 8}, {0, 4}} {
		processors.SetBusy(step.busy)
		if got := runtime.GOMAXPROCS(0); got != step.threads {
			t.Errorf("there are %d threads, want %+v", got, step)
		}
	}
}

func TestOnSharedProcessorsOnlyTheWorkGetsThreadsBesideThoseThatWait(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(16))
	processors := NewProcessors(100)
	for _, step := range []struct {
		shared                       bool
		disks, busy, threads, unseen int
	}{{true, 2, 0, 3, 2}, {true, 2, 1, 3, 2}, {true, 6, 1, 7, 6}, {true, 6, 3, 9, 6}, {true, 2, 5, 10, 5}, {false, 2, 0, 4, 2}} {
		processors.SetShared(step.shared)
		processors.SetDisks(step.disks)
		processors.SetBusy(step.busy)
		if got := runtime.GOMAXPROCS(0); got != step.threads || Unseen() != step.unseen {
			t.Errorf("%d of %d threads may wait unseen, want %+v", Unseen(), got, step)
		}
	}
}
