package overlay

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// withWAL fills a small WAL several times in a few dozen flushes.
var withWAL = policy{segmentSize: 24 << 10, recordSize: 8 << 10, slack: 16 << 10, pageExtents: 4, budget: crowded, wal: 6 << 10}

// flushOften makes small writes and flushes most of them, until the first error. It counts the flushes that the WAL took.
func (h *history) flushOften(d *Disk, seed uint64, writes int) (ahead int, err error) {
	random := rand.New(rand.NewPCG(seed, 3))
	for range writes {
		next, length := bytes.Clone(h.latest()), 1+random.Int64N([]int64{500, 500, 1200, 9000}[random.IntN(4)])
		off := random.Int64N(12 << 10)
		copy(next[off:], noise(random.Uint64(), length))
		if err := d.WriteAt(next[off:off+length], off); err != nil {
			h.uncertain = append(h.uncertain, next)
			return ahead, err
		}
		h.states = append(h.states, next)
		if random.IntN(5) > 0 {
			if err := d.Flush(); err != nil {
				return ahead, err
			}
			h.states = [][]byte{next}
			if d.flushed.Load() > d.durable.Load() {
				ahead++
			}
		}
		if err := d.maintainIf(d.due); err != nil {
			return ahead, err
		}
	}
	return ahead, nil
}

// aheadOfItsLog returns an open overlay whose last three flushes are durable only in its WAL.
func aheadOfItsLog(t *testing.T) (*crashfs.FS, *Disk) {
	disk := created(t, 1)
	d := stepwise(opened(t, disk, withWAL))
	t.Cleanup(func() { _ = d.Close() }) // some tests break it
	for i := range int64(5) {
		must.Pass(t, d.WriteAt(noise(uint64(i), 600), i*512), d.Flush())
	}
	if ahead := d.flushed.Load() - d.durable.Load(); ahead != 3*(headerSize+bodySize(600)) {
		t.Fatalf("the WAL holds %d bytes", ahead)
	}
	return disk, d
}

func TestASmallFlushSyncsOnce(t *testing.T) {
	disk := created(t, 1)
	d := opened(t, disk, newPolicy(0))
	defer d.Close()
	for range walAfter + 2 {
		must.Pass(t, d.WriteAt(noise(1, 4096), 0), d.Flush())
	}
	var synced []string
	disk.SetHook(func(op crashfs.Op) error {
		if op.Kind == crashfs.Sync || op.Kind == crashfs.SyncDir {
			synced = append(synced, filepath.Base(op.Path))
		}
		return nil
	})
	must.Pass(t, d.WriteAt(noise(2, 4096), 0), d.Flush(), d.Flush())
	if !slices.Equal(synced, []string{markName}) {
		t.Errorf("it synced %q", synced)
	}
}

func TestCrashAtEveryStepWithAWAL(t *testing.T) {
	t.Parallel()
	ahead := 0
	created(t, 1).CrashEach(func(disk *crashfs.FS) {
		h := newHistory(blankDisk())
		d, err := open(disk, dir, image, diskSize, withWAL)
		if err == nil {
			ahead, err = h.flushOften(stepwise(d), 1, 60)
			err = errors.Join(err, d.Close())
		}
		if err != nil && !errors.Is(err, crashfs.ErrPowerLost) {
			t.Fatal(err)
		}
		h.expectAfterKill(t, recovered(t, disk.Kill(), withWAL))
		for range 3 {
			h.expectAfterCrash(t, recovered(t, disk.Crash(), withWAL))
		}
	})
	if ahead < 15 {
		t.Fatalf("the WAL took only %d flushes", ahead)
	}
}

// A torn flush leaves sectors whose positions the next run uses again.
func TestPowerLossesInARowWithAWAL(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		disk, h := created(t, seed), newHistory(blankDisk())
		for run := range uint64(6) {
			d := stepwise(opened(t, disk, withWAL))
			found := contents(t, d)
			h.expectAfterCrash(t, found)
			h = newHistory(found)
			syncs := 3 + (seed+run)%9
			disk.SetHook(func(op crashfs.Op) error {
				if op.Kind == crashfs.Sync && syncs > 0 {
					syncs--
				}
				if syncs == 0 {
					return crashfs.ErrPowerLost
				}
				return nil
			})
			if _, err := h.flushOften(d, seed<<8|run, 100); !errors.Is(err, crashfs.ErrPowerLost) {
				t.Fatal(err)
			}
			disk = disk.Crash()
			_ = d.Close() // it has no power
		}
	}
}

func TestCrashAtEveryStepOfRestoringFromTheWAL(t *testing.T) {
	t.Parallel()
	whole, d := aheadOfItsLog(t)
	want := contents(t, d)
	lost := whole.Kill()
	lost.DropUnsynced()
	for _, start := range []*crashfs.FS{lost.Crash(), whole.Crash(), whole.Crash(), whole.Kill()} {
		start.CrashEach(func(disk *crashfs.FS) {
			if d, err := open(disk, dir, image, diskSize, withWAL); err == nil {
				defer d.Close()
			}
			expectSectorsFrom(t, recovered(t, disk.Kill(), withWAL), want)
			for range 3 {
				expectSectorsFrom(t, recovered(t, disk.Crash(), withWAL), want)
			}
		})
	}
}

func TestErrorAtEveryStepWithAWAL(t *testing.T) {
	t.Parallel()
	created(t, 1).FailEach(syscall.EIO, func(disk *crashfs.FS) {
		d, err := open(disk, dir, image, diskSize, withWAL)
		if err != nil {
			d = opened(t, disk, withWAL)
		}
		defer d.Close()
		h := newHistory(blankDisk())
		if _, err := h.flushOften(stepwise(d), 2, 30); err != nil && d.syncFailure() == nil {
			h.states = append(h.states, contents(t, d))
			must.Get(h.flushOften(d, 3, 5))
		}
		if d.syncFailure() != nil && (d.Flush() == nil || d.WriteAt([]byte{1}, 0) == nil) {
			t.Fatal("a failed sync was forgotten")
		}
		h.expectAfterCrash(t, recovered(t, disk.Crash(), withWAL))
		h.expectAfterKill(t, recovered(t, disk.Kill(), withWAL))
	})
}

func TestAFailedSyncOfTheWALFailsEveryFlushThatSharedIt(t *testing.T) {
	disk, d := aheadOfItsLog(t)
	must.Pass(t, d.WriteAt(noise(7, 300), 0), d.WriteAt(noise(8, 300), 512))
	disk.SetHook(func(op crashfs.Op) error {
		if op.Kind != crashfs.Sync {
			return nil
		}
		disk.SetHook(nil)
		return syscall.EIO
	})
	results := make(chan error)
	for range 8 {
		go func() { results <- d.Flush() }()
	}
	for range 8 {
		if err := <-results; !errors.Is(err, syscall.EIO) {
			t.Errorf("a flush gave %v", err)
		}
	}
}

// X2: damage to the last flush must not pass for a torn tail.
func TestDamageToAFlushInTheWALIsNoticedAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	whole, d := aheadOfItsLog(t)
	want := contents(t, d)
	whole.DropUnsynced()
	for at := int64(0); at < walOffset(d.wal.used); at += 29 {
		if at >= markSize && at < walOffset(0) {
			continue
		}
		for fate, change := range map[string]func([]byte) []byte{
			"flipped": flip(at),
			"cut":     func(p []byte) []byte { return p[:at] },
			"zeroed":  func(p []byte) []byte { clear(p[at/sectorSize*sectorSize:][:sectorSize]); return p },
		} {
			disk := whole.Crash()
			edit(t, disk, markName, change)
			expectRefused(t, disk, fate)
		}
	}
	disk := whole.Crash()
	edit(t, disk, markName, flip(walOffset(d.wal.used+1)))
	expectSectorsFrom(t, recovered(t, disk, withWAL), want) // no flush has reached that sector
}

func TestAWALDoesNotHideTheLossOfTheLog(t *testing.T) {
	whole, _ := aheadOfItsLog(t)
	whole.DropUnsynced()
	for _, fate := range []string{"deleted", "emptied", "cut short"} {
		disk := whole.Crash()
		losses[fate](t, disk, firstSegment)
		expectRefused(t, disk, fate)
	}
}

func TestTheWALRestoresFlushesThatTheLogsDeviceLost(t *testing.T) {
	disk, d := aheadOfItsLog(t)
	want := contents(t, d)
	disk.FailWriteBack()
	disk = disk.Kill()
	disk.Evict()
	expectSectorsFrom(t, recovered(t, disk, withWAL), want)
}

func TestAFlushFailsIfTheKernelHasLostWhatTheWALWouldCopy(t *testing.T) {
	disk, d := aheadOfItsLog(t)
	must.Pass(t, d.WriteAt(noise(7, 600), 0))
	disk.FailWriteBack()
	disk.Evict()
	if d.Flush() == nil {
		t.Error("the flush succeeded")
	}
}

func TestOnlyAnOpenOverlayHasAWAL(t *testing.T) {
	disk, d := aheadOfItsLog(t)
	for _, closing := range []*Disk{opened(t, disk.Kill(), withWAL), d} {
		must.Pass(t, closing.Close())
		if got := must.Get(vfs.ReadFile(closing.fs, filepath.Join(dir, markName))); !bytes.Equal(got, d.salt.encodeMark(d.end)) {
			t.Errorf("the mark's file has %d bytes, and starts with %x", len(got), got[:markSize])
		}
	}
}
