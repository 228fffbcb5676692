package cache

import (
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// hang blocks every operation that may wait for the device, until cure is called.
func hang(t *testing.T, disk *crashfs.FS) (cure func()) {
	cured := make(chan struct{})
	disk.SetHook(func(op crashfs.Op) error {
		if op.Kind == crashfs.TryRead {
			return syscall.EAGAIN
		}
		<-cured
		return nil
	})
	cure = sync.OnceFunc(func() { close(cured) })
	t.Cleanup(cure)
	return cure
}

func TestASickDiskCostsBoundedMemoryAndRecovers(t *testing.T) {
	t.Parallel()
	for name, sicken := range map[string]func(*testing.T, *crashfs.FS) func(){
		"hung": hang,
		"full": func(_ *testing.T, disk *crashfs.FS) func() {
			disk.SetCapacity(1000)
			return func() { disk.SetCapacity(0) }
		},
		"forbidden": func(_ *testing.T, disk *crashfs.FS) func() {
			disk.SetHook(func(crashfs.Op) error { return syscall.EACCES })
			return func() { disk.SetHook(nil) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := crashfs.New(1)
				cure := sicken(t, disk)
				r := openRig(t, disk, 64<<20)
				r.fill(1, 160, piece.MaxPlain, Used)
				recent := r.fill(2, 10, 1000, Used)
				r.holds(recent)
				if stats := r.Stats(); stats.Pieces > 10+bufferLimit/piece.MaxPlain || !r.Congested() || len(r.everClaimed()) != 0 {
					t.Fatalf("%d advertised; %+v", len(r.everClaimed()), stats)
				}
				cure()
				if settle(); r.Congested() || len(r.claims()) != int(r.Stats().Pieces) {
					t.Fatalf("%d advertised; %+v", len(r.claims()), r.Stats())
				}
				r.forgetMemory()
				r.holds(recent)
			})
		})
	}
}

func TestAHungDiskDelaysOneReadAndCloseBriefly(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		r := openRig(t, disk, 4<<20)
		all := r.fill(1, 100, 1000, Used)
		settle()
		r.forgetMemory()
		cure := hang(t, disk)
		start := time.Now()
		if r.hits(all) != 0 || time.Since(start) != readTimeout {
			t.Fatalf("the reads took %v", time.Since(start))
		}
		for name, stored := range all {
			if r.Has(name) {
				t.Fatal("Has promises a piece that cannot be read")
			}
			r.Put(name, stored, Used)
		}
		r.holds(all)
		cure()
		settle()
		r.forgetMemory()
		r.holds(all) // slowness is not damage

		hang(t, disk)
		r.fill(2, 5, 1000, Used)
		start = time.Now()
		if must.Pass(t, r.Close()); time.Since(start) != closeTimeout {
			t.Fatalf("Close took %v", time.Since(start))
		}
	})
}

func TestADiskThatOthersFilledStillTurnsOver(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		r := openRig(t, disk, 4<<20)
		r.fill(1, 100, 20000, Used)
		settle()
		disk.SetCapacity(disk.Used())
		later := r.fill(2, 40, 20000, Used)
		settle()
		r.forgetMemory()
		if r.holds(later); r.Stats().Buffered != 0 || r.Stats().Pieces < 80 {
			t.Fatalf("%+v", r.Stats())
		}
	})
}

func TestAFileThatCannotBeDeletedStillCountsTowardTheLimit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		disk.SetHook(func(op crashfs.Op) error {
			if op.Kind == crashfs.Remove {
				return syscall.EPERM
			}
			return nil
		})
		r := openRig(t, disk, MinLimit)
		r.fill(1, 200, 20000, Used)
		if settle(); disk.Used() > MinLimit {
			t.Fatalf("%d bytes on disk", disk.Used())
		}
	})
}

func TestAPieceCountsAsBufferedUntilItIsWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		r := openRig(t, disk, 64<<20)
		cure := hang(t, disk)
		r.fill(1, 1, 1000, Used)
		if settle(); r.Stats().Buffered < 1000 {
			t.Errorf("while the write hangs: %+v", r.Stats())
		}
		cure()
		if settle(); r.Stats().Buffered != 0 {
			t.Errorf("afterwards: %+v", r.Stats())
		}
	})
}
