package cache

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/platform/vfs/crashfs"
)

func TestACacheSaysWhyItKeepsNothing(t *testing.T) {
	t.Parallel()
	for want, sicken := range map[error]func(*testing.T, *crashfs.FS) func(){
		errHung: hang,
		syscall.EROFS: func(_ *testing.T, disk *crashfs.FS) func() {
			disk.SetHook(func(crashfs.Op) error { return syscall.EROFS })
			return func() { disk.SetHook(nil) }
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			disk := crashfs.New(1)
			r := openRig(t, disk, 64<<20)
			cure := sicken(t, disk)
			all := r.fill(1, 10, 1000, Share)
			check := func(want error) {
				began := time.Now()
				_ = r.Fault(began)
				time.Sleep(stuckAfter)
				if err := r.Fault(began); !errors.Is(err, want) {
					t.Errorf("the fault is %v, want %v", err, want)
				}
				for name := range all {
					if listed, durable := r.Kept(name); !listed || durable != (want == nil) {
						t.Fatalf("with the fault %v, a piece is listed: %v, and durable: %v", want, listed, durable)
					}
				}
			}
			check(want)
			cure()
			check(nil)
		})
	}
}

func TestAStallIsNotTimedFromAnEarlierCallersQuestion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		r := openRig(t, disk, 64<<20)
		_ = r.Fault(time.Now())
		time.Sleep(time.Minute)
		began := time.Now()
		defer hang(t, disk)()
		r.fill(1, 10, 1000, Share)
		time.Sleep(3 * time.Second)
		if err := r.Fault(began); err != nil {
			t.Errorf("after 3 s: %v", err)
		}
	})
}

func TestRoomIsTheLimitOrWhatTheDiskCanGive(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		r := openRig(t, disk, 64<<20)
		r.fill(1, 100, 10_000, Share)
		settle()
		roomy := r.Room()
		disk.SetCapacity(16 << 20)
		if small := r.Room(); roomy != 64<<20 || small > 15<<20 || small < 14<<20 {
			t.Errorf("there is room for %d bytes on a large disk, and for %d on one of 16 MiB", roomy, small)
		}
	})
}
