package cache

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"swarmboot/internal/platform/vfs/crashfs"
)

// A segment's second sync can come before the writer has discarded it, and succeeds although the first lost data.
func TestASegmentIsNeverDurableAfterAFailedSync(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		r := openRig(t, disk, 4<<20)
		r.fill(1, 1, 1000, Used)
		settle()
		s := r.snapshot()[0]
		if !r.sync(s) {
			t.Fatal("a sound segment cannot be synced")
		}

		var failed atomic.Bool
		writerMayGoOn := make(chan struct{})
		defer close(writerMayGoOn)
		disk.SetHook(func(op crashfs.Op) error {
			if op.Kind == crashfs.Write {
				<-writerMayGoOn
			} else if op.Kind == crashfs.Sync && !failed.Swap(true) {
				return syscall.EIO
			}
			return nil
		})
		r.fill(2, 1, 1000, Used)
		settle() // the writer now waits for the disk
		if first, second := r.sync(s), r.sync(s); first || second {
			t.Fatalf("the failed sync counts: %t; the next one: %t", first, second)
		}
	})
}

// The next run would find the pieces in the kernel's clean pages, and no error left to report.
func TestASegmentWhoseLastSyncFailsIsNotInherited(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		r := openRig(t, disk, 4<<20)
		disk.SetHook(func(op crashfs.Op) error {
			if op.Kind == crashfs.Sync && strings.HasSuffix(op.Path, segmentSuffix) {
				return syscall.EIO
			}
			return nil
		})
		r.fill(1, 1, 1000, Used)
		_ = r.Close()
		disk.SetHook(nil)
		r = openRig(t, disk, 4<<20)
		settle()
		if names := r.Durable(10); len(names) > 0 {
			t.Fatalf("%d pieces whose sync failed are advertised", len(names))
		}
	})
}

// A run that is killed in a sync takes the error with it.
func TestPiecesThatAreOnlyInCleanPagesAreNotInherited(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		r := openRig(t, disk, 4<<20)
		var syncFailed atomic.Bool
		disk.SetHook(func(op crashfs.Op) error {
			if op.Kind == crashfs.Sync && strings.HasSuffix(op.Path, segmentSuffix) {
				syncFailed.Store(true)
			}
			if syncFailed.Load() { // the run does nothing more
				return syscall.EIO
			}
			return nil
		})
		r.fill(1, 1, 1000, Used)
		_ = r.Close()
		disk.SetHook(nil)
		r = openRig(t, disk, 4<<20)
		settle()
		if names := r.Durable(10); len(names) > 0 {
			t.Fatalf("%d pieces that the device never took are advertised", len(names))
		}
	})
}
