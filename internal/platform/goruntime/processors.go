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
)

// Processors fits the runtime's threads to the number of disks that a node serves and to its wait for a processor, unless
// GOMAXPROCS is set. Threads that have nothing to do spin, and wake each other. But a disk is served fastest by a thread
// of its own, which mostly sleeps, so there may be more threads than cores. A change stops all goroutines, so it must be rare.
type Processors struct {
	most int

	mu      sync.Mutex
	disks   int
	crowded bool
}

// NewProcessors allows no more threads than most.
func NewProcessors(most int) *Processors {
	return &Processors{most: min(most, threadsPerCore*runtime.GOMAXPROCS(0))}
}

// SetDisks takes the number of disks.
func (p *Processors) SetDisks(disks int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.disks = disks
	p.fit()
}

// SetWait takes the wait for a processor, for each millisecond of work.
func (p *Processors) SetWait(wait time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.crowded = wait >= crowdedFrom || p.crowded && wait >= crowdedFrom/4
	p.fit()
}

// fit needs p.mu.
func (p *Processors) fit() {
	switch {
	case os.Getenv("GOMAXPROCS") != "":
	case p.crowded:
		runtime.GOMAXPROCS(1)
	default:
		runtime.GOMAXPROCS(min(p.most, max(4, 2*p.disks)))
	}
}
