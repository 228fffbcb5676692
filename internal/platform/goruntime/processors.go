package goruntime

import (
	"os"
	"runtime"
	"sync"
	"time"
)

const (
	threadsPerCore = 8
	// A node that waits this long for each millisecond of work has far less than one core, and more threads only wake each other.
	// It keeps to one until the wait is a quarter of this. journal/starvation.md has the figures.
	crowdedFrom = 20 * time.Millisecond
	// A change stops all goroutines, so it must be rare beside a read.
	fitPeriod = time.Second
)

// Processors returns a function that fits the runtime's threads to the number of disks that a node serves, and from then on to its wait
// for a processor, unless GOMAXPROCS is set. Threads that have nothing to do spin, and wake each other. But a disk is served
// fastest by a thread of its own, which mostly sleeps, so there may be more threads than cores, though never more than most.
func Processors(most int, wait func() time.Duration) func(disks int) {
	if os.Getenv("GOMAXPROCS") != "" {
		return func(int) {}
	}
	f := &fitter{most: min(most, threadsPerCore*runtime.GOMAXPROCS(0)), wait: wait}
	return func(disks int) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.disks = disks
		f.fit()
	}
}

type fitter struct {
	most int
	wait func() time.Duration

	mu       sync.Mutex
	disks    int
	crowded  bool
	watching bool // another fit is scheduled. An idle node has none
}

// fit needs f.mu.
func (f *fitter) fit() {
	wait := f.wait()
	f.crowded = wait >= crowdedFrom || f.crowded && wait >= crowdedFrom/4
	if f.crowded {
		runtime.GOMAXPROCS(1)
	} else {
		runtime.GOMAXPROCS(min(f.most, max(4, 2*f.disks)))
	}
	if !f.watching && (f.disks > 0 || f.crowded) {
		f.watching = true
		time.AfterFunc(fitPeriod, func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.watching = false
			f.fit()
		})
	}
}
