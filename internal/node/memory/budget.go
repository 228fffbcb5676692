package memory

import "github.com/KimMachineGun/automemlimit/memlimit"

const (
	// Least is the smallest budget.
	Least Budget = 128 << 20
	// leastDefault is the default on a small machine.
	leastDefault Budget = 256 << 20
	// MostDisks is how many disks a host can have with any budget.
	MostDisks = 1024
	// perDisk is the budget that each disk calls for. A busy one takes about 6 MiB: device.OwnBytes, and the pieces on their way into them.
	perDisk Budget = 8 << 20
	// base is for the program, its garbage and the least of decoded pieces.
	base Budget = 64 << 20
)

// Budget is all the memory that a node may use, in bytes.
type Budget int64

// Default leaves a host's memory to its VMs: it is an eighth of the machine's, up to what MostDisks call for,
// and at most half of the cgroup's limit.
func Default() Budget {
	machine, _ := memlimit.FromSystem() // 0 if unknown
	return defaultFor(int64(machine), cgroupLimit())
}

func defaultFor(machine, group int64) Budget {
	return max(min(max(Budget(machine/8), leastDefault), ForDisks(MostDisks), Budget(group/2)), Least)
}

// Disks is how many disks the budget holds while all of them are busy. Decoded pieces use what idle disks leave.
func (b Budget) Disks() int { return int(min((b-base)/perDisk, MostDisks)) }

// ForDisks is the least budget that holds so many disks.
func ForDisks(disks int) Budget { return max(base+Budget(disks)*perDisk, Least) }

// Requests is the part for guests' requests beyond each disk's own share.
func (b Budget) Requests() int64 { return min(int64(b)/16, 256<<20) }

// Overlays is the part for the maps of what guests have written.
func (b Budget) Overlays() int64 { return min(int64(b)/8, 256<<20) }

// Buffer is the part for pieces that wait for a slow disk.
func (b Budget) Buffer() int64 { return min(int64(b)/16, 32<<20) }

// Index is the part for the list of what the cache holds. At the least default, that lists an image of 30 GB.
func (b Budget) Index() int64 { return int64(b) / 4 }

// Pages is the part for the parsed index pages of all images in use.
func (b Budget) Pages() int64 { return int64(b) / 16 }

// Trails is the part for the lists of what guests have read.
func (b Budget) Trails() int64 { return int64(b) / 16 }

// Heap is the part that Go's heap aims to stay within.
func (b Budget) Heap() int64 { return int64(b) / 2 }

// Processors is how many threads may run Go code at once. Each keeps about half a MiB of spans, buffers and a decoder to itself,
// so they take a sixteenth.
func (b Budget) Processors() int { return int(b / (8 << 20)) }
