package cache

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func (r *rig) workload(size int) pieces {
	all := pieces{}
	for round := range 6 {
		maps.Copy(all, r.fill(uint64(round), 8, size, Worth(round%worths)))
		time.Sleep(70 * time.Millisecond)
	}
	return all
}

// promise is what was advertised at some moment, and what a power loss then would have left.
type promise struct {
	names []piece.Name
	disk  *crashfs.FS
}

func (p promise) check(t *testing.T, all pieces) {
	t.Helper()
	r := openRig(t, p.disk, MinLimit)
	r.holds(all.only(p.names))
	r.hits(all)
	must.Pass(t, r.Close())
}

func TestPowerLossAtEveryStepKeepsWhatWasAdvertised(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3000, 40000} { // the larger pieces overflow the cache
		synctest.Test(t, func(t *testing.T) {
			disk := crashfs.New(1)
			r := openRig(t, disk, MinLimit)
			var mu sync.Mutex
			var promises []promise
			snapshot := func(crashfs.Op) error {
				mu.Lock()
				defer mu.Unlock()
				// A piece counts if it was advertised before the crash, and not withdrawn by then.
				before, after := r.Durable(100), disk.Crash()
				still := r.Durable(100)
				promises = append(promises, promise{slices.DeleteFunc(before, func(n piece.Name) bool { return !slices.Contains(still, n) }), after})
				return nil
			}
			disk.SetHook(snapshot)
			all := r.workload(size)
			settle()
			disk.SetHook(nil)
			promises = append(promises, promise{r.claims(), disk.Crash()})
			if len(promises) < 40 || len(r.claims()) < 10 {
				t.Fatalf("%d crashes, %d pieces", len(promises), len(r.claims()))
			}
			for _, p := range promises {
				p.check(t, all)
			}
		})
	}
}

func TestOnDurableComesOnlyAfterTheSync(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		disk.SetHook(func(op crashfs.Op) error {
			if op.Kind == crashfs.Sync || op.Kind == crashfs.SyncDir {
				time.Sleep(30 * time.Millisecond) // more is written meanwhile
			}
			return nil
		})
		var promises []promise
		c, err := Open(Config{FS: disk, Dir: testDir, Limit: MinLimit, OnDurable: func(names []piece.Name) {
			for range 10 {
				promises = append(promises, promise{names, disk.Crash()})
			}
		}})
		must.Pass(t, err)
		all := (&rig{Cache: c}).workload(3000)
		settle()
		must.Pass(t, c.Close())
		if len(promises) < 30 {
			t.Fatal("too few groups")
		}
		for _, p := range promises {
			p.check(t, all)
		}
	})
}

func TestAnErrorAtEveryStepNeverBreaksAPromise(t *testing.T) {
	t.Parallel()
	for step, reached := int64(1), true; reached; step++ {
		synctest.Test(t, func(t *testing.T) {
			disk := crashfs.New(uint64(step))
			var ops atomic.Int64
			disk.SetHook(func(crashfs.Op) error {
				if ops.Add(1) == step {
					return syscall.EIO
				}
				return nil
			})
			r := openRig(t, disk, MinLimit)
			all := r.workload(3000)
			settle()
			reached = ops.Load() >= step
			disk.SetHook(nil)
			promise{r.claims(), disk.Crash()}.check(t, all)
			r.heals(all)
		})
	}
}

func TestAKilledNodeSyncsBeforeItAdvertises(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		all := openRig(t, disk, MinLimit).fill(1, 20, 3000, Used)
		disk = disk.Kill()
		r := openRig(t, disk, MinLimit)
		if settle(); len(r.claims()) == 0 {
			t.Fatal("nothing was recovered")
		}
		for range 20 {
			promise{r.claims(), disk.Crash()}.check(t, all)
		}
	})
}
