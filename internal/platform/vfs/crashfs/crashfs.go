// Package crashfs is an in-memory vfs.FS for tests. It knows what has been synced, and so can
// show what a power loss would leave.
package crashfs

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"swarmboot/internal/platform/vfs"
)

// Kind names an operation, after the method that performs it.
type Kind string

// The operations that a hook sees. Create is an OpenFile with O_CREATE or O_TRUNC.
const (
	Open     Kind = "open"
	Read     Kind = "read"
	TryRead  Kind = "tryread"
	ReadDir  Kind = "readdir"
	Stat     Kind = "stat"
	Create   Kind = "create"
	Write    Kind = "write"
	Truncate Kind = "truncate"
	Sync     Kind = "sync"
	Mkdir    Kind = "mkdir"
	Rename   Kind = "rename"
	Link     Kind = "link"
	Remove   Kind = "remove"
	SyncDir  Kind = "syncdir"
)

// Op is an operation that is about to happen.
type Op struct {
	Kind Kind
	Path string
}

// Changes reports whether the operation can change what is on the disk.
func (op Op) Changes() bool {
	return !slices.Contains([]Kind{Open, Read, TryRead, ReadDir, Stat}, op.Kind)
}

// ErrPowerLost is what operations return once CrashEach has cut the power.
var ErrPowerLost = errors.New("power lost")

// FS implements vfs.FS, and is safe for concurrent use. Relative paths start at the root.
type FS struct {
	hook atomic.Pointer[func(Op) error]

	mu       sync.Mutex
	random   *rand.Rand
	root     *node
	unsynced []nameChange // oldest first
	clock    uint64       // counts name changes
	capacity int64        // 0 = no limit
	crashes  int
	remounts int
}

// New returns an empty file system. The seed decides what its crashes keep.
func New(seed uint64) *FS {
	return &FS{random: rand.New(rand.NewPCG(seed, 0)), root: newDir()}
}

// SetHook has hook called before every operation, with no lock held, so it may block or call
// Crash. If it returns an error, the operation fails with no effect, except that a failed Sync
// forgets which sectors were dirty, as Linux does. A nil hook removes the last one.
func (f *FS) SetHook(hook func(Op) error) { f.hook.Store(&hook) }

// SetCapacity bounds the total length of all files; 0 removes the bound. A write that would
// pass it is cut short with ENOSPC.
func (f *FS) SetCapacity(bytes int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.capacity = bytes
}

// Used returns the total length of all files that have a name. One that was never written to is a hole, and has none.
func (f *FS) Used() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.root.used(map[*node]bool{})
}

// Space implements vfs.FS.
func (f *FS) Space(string) (free, size int64, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	size = cmp.Or(f.capacity, 1<<50)
	return max(0, size-f.root.used(map[*node]bool{})), size, nil
}

// FreeInodes implements vfs.FS.
func (f *FS) FreeInodes(string) int64 { return math.MaxInt64 }

// Birth implements vfs.FS, as a file system that keeps none.
func (f *FS) Birth(string) (vfs.Birth, error) { return 0, nil }

// Mounting implements vfs.FS. Crash and Remount change it, and Kill does not.
func (f *FS) Mounting(string) string { return strconv.Itoa(f.crashes + f.remounts) }

// HidesMounting implements vfs.FS.
func (f *FS) HidesMounting(string) bool { return false }

// Boot implements vfs.FS. Only Crash changes it.
func (f *FS) Boot() string { return strconv.Itoa(f.crashes) }

// Crash returns what a power loss now could leave: all that was synced, and a random share of
// the other sector writes, truncations and name changes. Each call draws again. f is unchanged,
// and the result has neither hook nor capacity.
func (f *FS) Crash() *FS {
	f.mu.Lock()
	defer f.mu.Unlock()
	after := f.clone()
	share := []float64{0, 0.2, 0.5, 0.8, 0.97, 1}[after.random.IntN(6)]
	keep := func() bool { return after.random.Float64() < share }
	for _, change := range after.unsynced {
		if after.random.IntN(2) == 0 {
			change.persist()
		}
	}
	after.unsynced = nil
	after.crashes++
	after.root.losePower(keep, map[*node]bool{})
	return after
}

// Kill returns what the death of the process now would leave: every write is visible, and what
// was unsynced is still unsynced. f is unchanged.
func (f *FS) Kill() *FS {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.clone()
}

func (f *FS) clone() *FS {
	copies := map[*node]*node{}
	twin := New(f.random.Uint64())
	twin.root, twin.clock, twin.crashes, twin.remounts = f.root.clone(copies), f.clock, f.crashes, f.remounts
	for _, change := range f.unsynced {
		change = slices.Clone(change)
		for i, b := range change {
			change[i].dir, change[i].target = b.dir.clone(copies), b.target.clone(copies)
		}
		twin.unsynced = append(twin.unsynced, change)
	}
	return twin
}

func (n *node) clone(copies map[*node]*node) *node {
	if n == nil || copies[n] != nil {
		return copies[n]
	}
	n.dataIsShared, n.syncedIsShared = true, true
	twin := &node{
		mode: n.mode, modified: n.modified, written: n.written, failed: slices.Clone(n.failed), unreported: n.unreported,
		data: n.data, synced: n.synced, dataIsShared: true, syncedIsShared: true, dirty: slices.Clone(n.dirty),
		names: maps.Clone(n.names), syncedNames: maps.Clone(n.syncedNames),
	}
	copies[n] = twin
	for name, child := range twin.names {
		twin.names[name] = child.clone(copies)
	}
	for name, b := range twin.syncedNames {
		twin.syncedNames[name] = binding{twin, name, b.target.clone(copies), b.time}
	}
	return twin
}

func (n *node) losePower(keep func() bool, seen map[*node]bool) {
	seen[n] = true
	n.persist(keep)
	n.data, n.failed, n.unreported = n.synced, nil, false
	n.dataIsShared, n.syncedIsShared = true, true
	clear(n.names)
	for _, name := range slices.Sorted(maps.Keys(n.syncedNames)) {
		child := n.syncedNames[name].target
		if child == nil || seen[child] && child.mode.IsDir() {
			delete(n.syncedNames, name)
			continue
		}
		n.names[name] = child
		child.losePower(keep, seen)
	}
}

func (n *node) used(seen map[*node]bool) int64 {
	if seen[n] {
		return 0
	}
	seen[n] = true
	var total int64
	if n.written {
		total = int64(len(n.data))
	}
	for _, child := range n.names {
		total += child.used(seen)
	}
	return total
}
