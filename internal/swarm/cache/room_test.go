package cache

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"

	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// saveFiles writes that many files of 100 kB, ahead of the cache.
func saveFiles(r *rig, disk vfs.FS, count int) error {
	disk = vfs.Retrying(disk, r.config.Precedence.Do)
	for i := range count {
		if err := vfs.ReplaceFile(disk, fmt.Sprint("file", i), make([]byte, 100_000), 0o600); err != nil {
			return err
		}
	}
	return nil
}

func TestTheCacheGivesWayOnAFullDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const capacity = 4_000_000
		disk := crashfs.New(1)
		disk.SetCapacity(capacity)
		r := openRig(t, disk, 8<<20)
		r.fill(1, 300, 20000, Share)
		if settle(); disk.Used() < capacity*3/4 || disk.Used() > capacity*15/16 {
			t.Fatalf("the cache took %d bytes", disk.Used())
		}
		must.Pass(t, saveFiles(r, disk, 10))
		if r.Stats().Bytes < capacity/2 {
			t.Fatalf("the cache gave up more than was needed: %+v", r.Stats())
		}
		filled := make(chan pieces)
		go func() { filled <- r.fill(2, 300, 20000, Share) }()
		must.Pass(t, saveFiles(r, disk, 39))
		<-filled
		if err := saveFiles(r, disk, 41); !errors.Is(err, syscall.ENOSPC) || r.Stats().Bytes != 0 {
			t.Fatalf("%v; %+v", err, r.Stats())
		}
	})
}

func TestTheCacheGivesWayUnderAQuota(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		r := openRig(t, disk, 8<<20)
		r.fill(1, 150, 20000, Share)
		settle()
		disk.SetHook(func(op crashfs.Op) error {
			if op.Kind == crashfs.Write && disk.Used() > 3_000_000 {
				return syscall.EDQUOT
			}
			return nil
		})
		must.Pass(t, saveFiles(r, disk, 25))
	})
}

func TestACacheOnAnotherDiskKeepsItsPieces(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := openRig(t, crashfs.New(1), 8<<20)
		all := r.fill(1, 100, 20000, Relayed)
		settle()
		full := crashfs.New(2)
		full.SetCapacity(1000)
		if err := saveFiles(r, full, 1); !errors.Is(err, syscall.ENOSPC) {
			t.Fatal(err)
		}
		r.holds(all)
	})
}

func TestASharedFolderGivesWayWhoeverHoldsItsSegments(t *testing.T) {
	t.Parallel()
	for _, openedFirst := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			disk := crashfs.New(1)
			disk.SetCapacity(4_000_000)
			open := func() *rig { return openRig(t, disk, 8<<20, func(c *Config) { c.Shared = true }) }
			claimant := sync.OnceValue(open)
			if openedFirst {
				claimant()
			}
			other := open()
			all := other.fill(1, 300, 20000, Used)
			claimant()
			settle()
			if spare := claimant().config.Precedence.Spare(); spare < 3_000_000 || spare > 4_000_000 {
				t.Errorf("guests are told that the cache could give up %d bytes", spare)
			}
			must.Pass(t, saveFiles(claimant(), disk, 20))
			other.forgetMemory()
			if hits := other.hits(all); hits < 40 {
				t.Errorf("only %d pieces are left", hits)
			}
		})
	}
}
