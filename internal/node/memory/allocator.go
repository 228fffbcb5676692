package memory

import (
	"context"
	"math"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"swarmboot/internal/platform/goruntime"
	"swarmboot/internal/platform/pressure"
	"swarmboot/internal/platform/slab"
)

const (
	program = 24 << 20 // the binary's pages, which Go's runtime does not count
	// leastDecoded is kept even under pressure. Without it, every small read would decode a whole piece.
	leastDecoded = 8 << 20
	// firstBoot is the slabs that two Linux guests' first boot takes, for decoded and stored pieces. A host that holds as much
	// has booted, and needs only nextRelease more. Further ready slabs would be held in vain.
	firstBoot, nextRelease = 896 << 20, 192 << 20
	// Within settleTime of a boot, the cache has written its new pieces and freed their slabs, which need no touching.
	settleTime = 2 * time.Second
	// slabsPerLook is how many slabs are made ready or taken between two looks at the machine, which take 0.1 ms.
	slabsPerLook = 8
	// reserved is never shared out, since unwritten pieces can take that many slabs before decoded ones make way.
	reserved = program + slabsPerLook*slab.Size
)

// Allocator shares out what Go's heap leaves of a budget: to unwritten pieces, then decoded ones, then slabs that are kept ready.
type Allocator struct {
	Slabs slab.Pool

	budget    Budget
	largest   atomic.Int64 // image
	unwritten atomic.Int64
	divided   atomic.Int64 // the slabs that were taken at the last division
	usedAt    time.Time    // when Run last saw guests read
	// These are the functions of similar names, except in tests.
	measure   func() usage
	contended func() bool
}

// Decoded is the host's resident.Set.
type Decoded interface {
	InUse() bool
	HeedLimit()
}

// usage is in bytes.
type usage struct {
	runtime            int64 // what Go holds, or soon may
	machine, available int64 // or those of a cgroup that is fuller
}

// NewAllocator returns an allocator that holds nothing yet.
func NewAllocator(budget Budget) *Allocator {
	mounts, _ := procfs.GetMounts() // with no /proc, no limit is known
	groups := limitedGroups(os.DirFS("/"), mounts)
	return &Allocator{Slabs: slab.Pool{Low: make(chan struct{}, 1)}, budget: budget, measure: func() usage { return measure(groups) }, contended: pressure.Contended}
}

// ExpectImage says how large the largest image is. No boot needs more than that kept ready.
func (a *Allocator) ExpectImage(size int64) { a.largest.Store(size) }

// Decoded returns how much decoded pieces may take now, given what they hold.
func (a *Allocator) Decoded(held int64) int64 {
	free, _ := a.divide()
	return max(held+free, leastDecoded)
}

// Unwritten is how much of new pieces may wait for the cache's disk. The cache asks as they arrive, and decoded pieces make way.
func (a *Allocator) Unwritten(decoded Decoded) int64 {
	if taken, _ := a.Slabs.Bytes(); taken > a.divided.Load()+slabsPerLook*slab.Size {
		decoded.HeedLimit()
	}
	if !decoded.InUse() {
		return 0
	}
	return a.unwritten.Load()
}

// divide returns how much more the slabs in use may take, which may be negative, and whether the machine has memory in plenty.
// Slabs in use give way when under a sixteenth of the machine's memory is available, and ready ones under a quarter.
// Plenty is a half: the gap keeps many nodes on one machine from taking and giving up by turns.
func (a *Allocator) divide() (free int64, plenty bool) {
	now := a.measure()
	taken, ready := a.Slabs.Bytes()
	a.divided.Store(taken)
	unspent := int64(a.budget) - reserved - now.runtime - taken
	free = min(unspent, ready+now.available-now.machine/16)
	// A small budget is all spent on decoded pieces.
	a.unwritten.Store(max(0, (taken+free)/3-64<<20))
	// Some is left for the heap, which grows as a boot begins.
	wanted := min(unspent-int64(a.budget)/16, max(firstBoot-taken, nextRelease), a.largest.Load())
	if now.available < now.machine/4 {
		wanted = 0
	}
	a.Slabs.Want(wanted)
	return free, now.available > now.machine/2
}

// Run makes slabs ready whenever the host is idle, so that a boot does not pay for their first touch. It returns when ctx ends.
func (a *Allocator) Run(ctx context.Context, decoded Decoded) {
	defer a.Slabs.Want(0)
	defer a.ExpectImage(0)
	for ctx.Err() == nil {
		select {
		case <-time.After(a.prepare(ctx, decoded)):
		case <-a.Slabs.Low:
			a.extendRunway()
		case <-ctx.Done():
		}
	}
}

// extendRunway touches the next few slabs even on a busy host. They are about to be taken, and no guest or link should wait for that.
func (a *Allocator) extendRunway() {
	for _, ready := a.Slabs.Bytes(); ready < slab.Runway && a.Slabs.Prepare(); {
		_, ready = a.Slabs.Bytes()
	}
}

// prepare returns when to try again. Processors come and go faster than memory and guests do.
func (a *Allocator) prepare(ctx context.Context, decoded Decoded) time.Duration {
	const forProcessor, forOthers = 200 * time.Millisecond, time.Second
	if decoded.InUse() {
		a.usedAt = time.Now()
	}
	for made := 0; ctx.Err() == nil; made++ {
		if made%slabsPerLook == 0 {
			if _, plenty := a.divide(); !plenty {
				break
			}
		}
		if !a.Slabs.Lacks() || decoded.InUse() || time.Since(a.usedAt) < settleTime {
			break
		}
		if a.contended() {
			return forProcessor
		}
		if !a.Slabs.Prepare() {
			break
		}
	}
	return forOthers
}

func measure(groups []limitedGroup) usage {
	now := usage{runtime: goruntime.Footprint(), available: math.MaxInt64 / 2}
	var info procfs.Meminfo
	if proc, err := procfs.NewDefaultFS(); err == nil {
		info, _ = proc.Meminfo()
	}
	if info.MemAvailableBytes != nil && info.MemTotalBytes != nil { // with no /proc, the budget alone holds
		now.machine, now.available = int64(*info.MemTotalBytes), int64(*info.MemAvailableBytes)
		if info.HugetlbBytes != nil { // that pool is in the total, and never available
			now.machine -= int64(*info.HugetlbBytes)
		}
	}
	for _, group := range groups {
		now = group.tighten(now)
	}
	return now
}
