package files

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"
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

// N3720, N3721: a mapping stored to bytes whose buffered write was under way. The cache kept the store, and the disk the write.
// The write-back left those bytes out if their page had had a direct write, and could else overtake the write.
func TestTheCacheAndTheDiskAgreeOnAStoreDuringAWrite(t *testing.T) {
	const turns, written, stored = 20, 1, 2
	const pause = 30 * time.Millisecond // of the node, which keeps the write under way
	for name, write := range map[string]struct {
		size        int
		afterDirect bool
	}{"small": {page, false}, "large": {mib, false}, "after a direct write": {page, true}} {
		t.Run(name, func(t *testing.T) {
			h, size := newHost(t), write.size
			h.attach("--file disk")
			pages, _ := h.mapping(unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
			cached, direct := h.open(os.O_RDWR), h.open(os.O_RDWR|unix.O_DIRECT)
			defer cached.Close()
			defer direct.Close()
			if write.afterDirect {
				must.Get(direct.WriteAt(filled(0, size), 0))
			}
			data, inCache, onDisk, differed := filled(written, size), filled(0, page), filled(0, page), 0
			for turn := range turns {
				must.Get(cached.WriteAt(data, 0))
				resume := h.pauseNode()
				time.AfterFunc(pause, resume)
				var writing errgroup.Group
				writing.Go(func() error { _, err := cached.WriteAt(data, 0); return err })
				time.Sleep(pause * time.Duration(turn) / turns) // the store falls at various points of the write
				must.Do(copyByKernel(pages[size-1:], []byte{stored}))
				must.Do(unix.SyncFileRange(int(cached.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE))
				must.Pass(t, writing.Wait(), cached.Sync())
				resume() // which returns only once the timer's call has
				must.Get(cached.ReadAt(inCache, int64(size-page)))
				must.Get(direct.ReadAt(onDisk, int64(size-page)))
				if inCache[page-1] != onDisk[page-1] {
					differed++
				}
			}
			if differed > 0 {
				t.Errorf("the cache and the disk differed after %d of %d writes", differed, turns)
			}
		})
	}
}
