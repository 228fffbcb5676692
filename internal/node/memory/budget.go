// Package memory divides a node's one memory budget, and says how much of it the machine can spare.
package memory

import (
	"math"
	"runtime/metrics"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

const (
	// Least is the smallest budget.
	Least Budget = 128 << 20
	// leastDefault and mostDefault bound the default.
	leastDefault, mostDefault Budget = 256 << 20, 4 << 30

	program = 24 << 20 // the binary's pages, which Go's runtime does not count
	// leastDecoded is kept even under pressure. Without it, every small read would decode a whole piece.
	leastDecoded = 16 << 20
)

// Budget is all the memory that a node may use, in bytes.
type Budget int64

// Default leaves a host's memory to its VMs: it is a sixteenth of the machine's, and at most half of the cgroup's limit.
func Default() Budget {
	machine, _ := memlimit.FromSystem() // 0 if unknown
	return defaultFor(int64(machine), cgroupLimit())
}

func defaultFor(machine, group int64) Budget {
	return max(min(max(Budget(machine/16), leastDefault), mostDefault, Budget(group/2)), Least)
}

// Requests is the part for guests' requests in progress.
func (b Budget) Requests() int64 { return min(int64(b)/16, 256<<20) }

// Overlays is the part for the maps of what guests have written.
func (b Budget) Overlays() int64 { return min(int64(b)/8, 256<<20) }

// Index is the part for the list of what the cache holds. At the least default, that lists an image of 30 GB.
func (b Budget) Index() int64 { return int64(b) / 4 }

// Heap is the part that Go's heap aims to stay within.
func (b Budget) Heap() int64 { return int64(b) / 2 }

// Decoded returns how much decoded pieces may take now, given what they hold. They get what the rest of the
// process leaves of the budget, and give way when the machine has under a sixteenth of its memory available.
func (b Budget) Decoded(held int64) int64 {
	return b.decoded(held, runtimeBytes(), spareBytes())
}

func (b Budget) decoded(held, runtime, spare int64) int64 {
	return max(min(int64(b)-program-runtime, held+spare), leastDecoded)
}

// Unwritten is how much of new pieces may wait for the cache's disk, given what Decoded returned.
// So it too gives way under pressure, and a small budget is all spent on decoded pieces.
func Unwritten(decoded int64) int64 { return max(0, decoded/3-64<<20) }

func runtimeBytes() int64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() - samples[1].Value.Uint64())
}

// spareBytes is negative under pressure.
func spareBytes() int64 {
	var info procfs.Meminfo
	if proc, err := procfs.NewDefaultFS(); err == nil {
		info, _ = proc.Meminfo()
	}
	if info.MemAvailableBytes == nil || info.MemTotalBytes == nil {
		return math.MaxInt64 / 2 // with no /proc, the budget alone holds
	}
	return int64(*info.MemAvailableBytes) - int64(*info.MemTotalBytes/16)
}
