package files

import (
	"context"
	"fmt"
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"swarmboot/internal/disk/nbd"
	"swarmboot/test/must"
)

// keepStoring changes one byte of the mapped page that lies at an offset of the file, has that written back, and checks that it reaches the disk.
func keepStoring(ctx context.Context, shared []byte, stored int, direct *os.File, at int) error {
	for n := byte(0); ctx.Err() == nil; n++ {
		must.Do(copyByKernel(shared[stored:], []byte{n}))
		must.Do(unix.SyncFileRange(int(direct.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)) // unlike msync, it does not wait for a write
		if n%8 != 0 {
			continue
		}
		if _, _, errno := unix.Syscall(unix.SYS_MSYNC, uintptr(unsafe.Pointer(&shared[0])), page, unix.MS_SYNC); errno != 0 {
			return errno
		}
		got := filled(0, page)
		if _, err := direct.ReadAt(got, int64(at)); err != nil || got[stored] != n {
			return fmt.Errorf("the disk has %d where %d was stored: %w", got[stored], n, err)
		}
	}
	return nil
}

// N2941: the kernel read a page during a direct write, a mapping stored to it, and its write-back undid the write.
func TestAStoreAndADirectWriteToOnePageBothStay(t *testing.T) {
	const turns, stored = 300, 3000
	for name, at := range map[string]int{"small": 0, "large": nbd.MaxPipelined} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			h.attach("--file disk")
			pages, _ := h.mapping(unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
			direct, size := h.open(os.O_RDWR|unix.O_DIRECT), at+sector
			defer direct.Close()
			shared := pages[at:][:page] // the write ends with its first sector

			ctx, stop := context.WithCancel(t.Context())
			var storing errgroup.Group
			storing.Go(func() error { return keepStoring(ctx, shared, stored, direct, at) })
			lost := 0
			for turn := range turns {
				got := filled(0, sector)
				must.Get(direct.WriteAt(filled(byte(turn), size), 0))
				must.Get(direct.ReadAt(got, int64(at)))
				if got[0] != byte(turn) {
					lost++
				}
			}
			stop()
			must.Pass(t, storing.Wait())
			if lost > 0 {
				t.Errorf("%d of %d direct writes were undone", lost, turns)
			}
		})
	}
}

// N3260: a hole was punched in a page while a mapping stored to another part of it, and the write-back brought the old bytes back.
func TestAStoreAndAZeroingOfOnePageBothStay(t *testing.T) {
	const turns, stored = 500, 3000
	for name, hole := range map[string]struct{ off, length int64 }{"a sector": {0, sector}, "a few bytes": {stored - 10, 10}} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			h.attach("--file disk")
			pages, _ := h.mapping(unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
			cached, direct := h.open(os.O_RDWR), h.open(os.O_RDONLY|unix.O_DIRECT)
			defer cached.Close()
			defer direct.Close()

			ctx, stop := context.WithCancel(t.Context())
			var storing errgroup.Group
			storing.Go(func() error { return keepStoring(ctx, pages[:page], stored, direct, 0) })
			lost := 0
			for range turns {
				got := filled(0, page)
				must.Get(cached.WriteAt(filled(1, int(hole.length)), hole.off))
				must.Do(unix.Fallocate(int(cached.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, hole.off, hole.length))
				must.Get(direct.ReadAt(got, 0))
				if got[hole.off] != 0 {
					lost++
				}
			}
			stop()
			must.Pass(t, storing.Wait())
			if lost > 0 {
				t.Errorf("%d of %d zeroings were undone", lost, turns)
			}
		})
	}
}
