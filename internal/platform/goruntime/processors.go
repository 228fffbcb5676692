package goruntime

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// A node that waits this long for each millisecond of work has far less than one core, and more threads only wake each other.
// It keeps to one until the wait is a quarter of this. journal/starvation.md has the figures.
const crowdedFrom = 20 * time.Millisecond

// leastThreads serve two disks, and leave as many for the swarm.
const leastThreads = 4

// leastDenseThreads keep a dense node that shares its cores from staying at a few threads, which could never look busier.
const leastDenseThreads = 8

var unseen, dedicated atomic.Int32

func init() { share(runtime.GOMAXPROCS(0), 0) }

func share(threads, disks int) {
	unseen.Store(int32(threads / 2))
	if 2*disks > threads {
		dedicated.Store(0)
	} else {
		dedicated.Store(int32(threads / 2))
	}
}

// Unseen is how many threads in all may wait unseen by Go's scheduler. It takes no lock.
func Unseen() int { return int(unseen.Load()) }

// Dedicated is how many threads may each spin for one connection. It is 0 on a host with more disks than that.
// Unlike runtime.GOMAXPROCS it takes no lock, so it can be asked for every request.
func Dedicated() int { return int(dedicated.Load()) }

// Processors fits the runtime's threads to the number of disks that a node serves, to the processors that it keeps busy, and to its wait
// for one, unless GOMAXPROCS is set. A change stops all goroutines, so it must be rare.
//
// Half of the threads may wait for requests unseen by Go's scheduler. While there are cores for every guest and its server, that is one
// for each disk. With more disks, none may spin for a connection, and their number follows the work alone.
// journal/dense-hosts.md has the figures.
//
// Go wakes an idle thread to look for work whenever another finds some. On shared processors that takes the time from a third party,
// so the node then keeps only as many threads beside the waiting ones as it keeps processors busy. See journal/spare-threads.md.
type Processors struct {
	most, cores int

	mu      sync.Mutex
	disks   int
	forWork int // twice the processors that were last seen busy, or up to twice as many again
	crowded bool
	shared  bool
}

// NewProcessors allows no more threads than most.
func NewProcessors(most int) *Processors {
	return &Processors{most: most, cores: runtime.GOMAXPROCS(0)}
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

// SetBusy takes how many processors the node keeps busy. One disk with a deep queue can give work to many.
func (p *Processors) SetBusy(busy int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.forWork = min(max(p.forWork, 2*busy), 4*busy)
	p.fit()
}

// SetShared takes whether the node shares its processors with others that keep them busy.
func (p *Processors) SetShared(shared bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.shared = shared
	p.fit()
}

// fit needs p.mu.
func (p *Processors) fit() {
	wanted := max(leastThreads, 2*p.disks, p.forWork)
	if 2*p.disks > max(leastThreads, p.cores) {
		wanted = max(leastDenseThreads, p.forWork)
	}
	threads := min(wanted, p.most, max(leastThreads, p.cores))
	spare := threads
	switch {
	case os.Getenv("GOMAXPROCS") != "":
		threads, spare = p.cores, p.cores
	case p.crowded:
		threads = 1
	case p.shared:
		spare = max(1, p.forWork/2)
	}
	runtime.GOMAXPROCS(min(threads, threads/2+spare))
	share(threads, p.disks)
}
