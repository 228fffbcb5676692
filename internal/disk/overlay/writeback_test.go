package overlay

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// restart ends the process, by a kill or by closing the overlay, and returns the disk that the next one finds.
func restart(d *Disk, disk *crashfs.FS, kill bool) *crashfs.FS {
	if kill {
		disk = disk.Kill()
	}
	_ = d.Close() // it reports the device's failure, to nobody who could tell the guest
	return disk
}

// giveUpUnflushed does what the refusal advises.
func giveUpUnflushed(t *testing.T, disk *crashfs.FS) {
	entries, err := disk.ReadDir(dir)
	must.Pass(t, err)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), "acknowledged") {
			must.Pass(t, disk.Remove(filepath.Join(dir, entry.Name())))
		}
	}
}

// The device fails now and then, seen by a flush or not, and the process restarts. The overlay must come back with every
// acknowledged write, and durably so. It may be refused only if the failed sectors have also left memory.
func TestFailedSyncsFollowedByRestarts(t *testing.T) {
	t.Parallel()
	refusals := 0
	for seed := range uint64(150) {
		random, disk, h := rand.New(rand.NewPCG(seed, 2)), created(t, seed), newHistory(blankDisk())
		maybe := func() bool { return random.IntN(2) == 0 }
		d := stepwise(opened(t, disk, tiny))
		for range 4 {
			must.Pass(t, h.run(d, random.Uint64(), random.IntN(12)))
			disk.FailWriteBack()
			if maybe() {
				_ = h.run(d, random.Uint64(), random.IntN(6)) // until a flush meets the failure
			}
			disk = restart(d, disk, maybe())
			evicted := maybe()
			if evicted {
				disk.Evict()
			}
			var err error
			if d, err = open(disk, dir, image, diskSize, tiny); err == nil {
				h.expectAfterKill(t, contents(t, stepwise(d)))
			} else if evicted {
				refusals++
				expectRefused(t, disk, "a second try")
				giveUpUnflushed(t, disk)
				d = stepwise(opened(t, disk, tiny))
				h.expectAfterCrash(t, contents(t, d))
			} else {
				t.Fatalf("seed %d: an overlay that has lost nothing is refused: %v", seed, err)
			}
			h = newHistory(contents(t, d))
			must.Pass(t, d.Flush())
			expectSectorsFrom(t, recovered(t, disk.Crash(), tiny), h.latest())
		}
		must.Pass(t, d.Close())
	}
	if refusals == 0 {
		t.Fatal("no seed lost a write")
	}
}

// lostUnflushed returns a killed overlay whose device has lost its second write, which was not flushed.
func lostUnflushed(t *testing.T) (disk *crashfs.FS, flushed []byte) {
	disk = created(t, 1)
	d := stepwise(opened(t, disk, tiny))
	must.Pass(t, d.WriteAt(noise(1, 5000), 0), d.Flush())
	flushed = contents(t, d)
	must.Pass(t, d.WriteAt(noise(2, 5000), 0))
	disk.FailWriteBack()
	disk = restart(d, disk, true)
	disk.Evict()
	return disk, flushed
}

func TestLostUnflushedWritesAreRefusedUntilThePowerGoes(t *testing.T) {
	disk, flushed := lostUnflushed(t)
	expectRefused(t, disk, "the same boot")
	expectSectorsFrom(t, recovered(t, disk.Crash(), tiny), flushed)
}

func TestOldWriteErrorsDoNotRefuseASoundOverlay(t *testing.T) {
	for _, kill := range []bool{false, true} {
		disk := created(t, 1)
		d := stepwise(opened(t, disk, policy{segmentSize: 4096, recordSize: 4096, slack: 1 << 20, pageExtents: 8}))
		must.Pass(t, d.WriteAt(noise(1, 5*4096), 0))
		want := contents(t, d)
		disk.FailWriteBack()
		if d.Flush() == nil {
			t.Fatal("the flush succeeded")
		}
		disk = restart(d, disk, kill)
		d = opened(t, disk, tiny)
		expectSectorsFrom(t, recovered(t, disk.Crash(), tiny), want)
		must.Pass(t, d.WriteAt(noise(2, 512), 0), d.Close())
	}
}

func TestResyncAfterAFailedSyncAndARestart(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		disk, h := ranUnsynced(t, 1+seed%6)
		d := stepwise(opened(t, disk, tiny))
		disk.SetHook(func(op crashfs.Op) error {
			if op.Kind == crashfs.Sync {
				disk.FailWriteBack()
				return syscall.EIO
			}
			return nil
		})
		if d.Resync() == nil {
			t.Fatal("a failing device made the overlay durable")
		}
		disk.SetHook(nil)
		disk = restart(d, disk, seed/6%2 == 0)
		d = stepwise(opened(t, disk, tiny))
		evicted := seed >= 12
		if evicted {
			disk.Evict()
		}
		if err := d.Resync(); err == nil {
			expectSectorsFrom(t, recovered(t, disk.Crash(), tiny), h.latest())
		} else if !evicted {
			t.Errorf("seed %d: %v", seed, err)
		}
		must.Pass(t, d.Close())
	}
}

func TestDamageToTheLastFlushIsNoticedAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	whole := created(t, 1)
	d := opened(t, whole, tiny)
	defer d.Close()
	must.Pass(t, d.WriteAt(noise(1, 512), 0), d.Flush())
	last := d.logEnd()
	must.Pass(t, d.WriteAt(noise(2, 512), 0), d.Flush())
	for at := last; at < d.logEnd(); at += 13 {
		disk := whole.Crash()
		edit(t, disk, firstSegment, flip(at))
		expectRightOrError(t, disk, contents(t, d))
	}
}

func TestAFlushFailsUnlessItsMarkIsSynced(t *testing.T) {
	for _, kind := range []crashfs.Kind{crashfs.Write, crashfs.Sync} {
		disk := created(t, 1)
		d := opened(t, disk, tiny)
		disk.SetHook(func(op crashfs.Op) error {
			if op.Kind == kind && filepath.Base(op.Path) == markName {
				return syscall.EIO
			}
			return nil
		})
		must.Pass(t, d.WriteAt(noise(1, 512), 0))
		for range 2 {
			for range 2 {
				if d.Flush() == nil {
					t.Errorf("a flush succeeded although each %s of the mark fails", kind)
				}
			}
			_ = d.Close()
			d = opened(t, disk, tiny)
		}
		disk.SetHook(nil)
		must.Pass(t, d.Flush(), d.Close())
	}
}

// badTail fails the reads of the log that reach past a position, as ext4 does with pages that it could not write.
type badTail struct {
	vfs.FS
	from int64
}

type badTailFile struct {
	vfs.File
	from int64
}

func (b badTail) OpenFile(path string, flag int, perm fs.FileMode) (vfs.File, error) {
	file, err := b.FS.OpenFile(path, flag, perm)
	if err == nil && filepath.Base(path) == firstSegment {
		file = badTailFile{file, b.from}
	}
	return file, err
}

func (f badTailFile) ReadAt(p []byte, off int64) (int, error) {
	if off+int64(len(p)) > f.from {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, off)
}

func TestAnUnreadableTailIsCutOnlyIfNobodyCountsOnIt(t *testing.T) {
	disk, flushed := lostUnflushed(t)
	end := headerSize + bodySize(5000)
	expectEIO := func(disk *crashfs.FS, from int64, what string) {
		if _, err := open(badTail{disk, from}, dir, image, diskSize, tiny); !errors.Is(err, syscall.EIO) {
			t.Fatalf("%s: %v", what, err)
		}
	}
	expectEIO(disk, end, "acknowledged writes")
	disk = disk.Crash()
	expectEIO(disk, 0, "flushed writes")
	lagging := disk.Kill()
	edit(t, lagging, markName, func(p []byte) []byte { return p[:12] })
	expectEIO(lagging, end, "writes past a mark that may lag")
	d := opened(t, badTail{disk, end}, tiny)
	defer d.Close()
	expectContents(t, d, flushed)
}

// A cut that keeps a large block leaves the device with what lay in it, as crashfs does until the next sync.
func TestATornRecordThatTheDeviceTookNeverPassesForTheNext(t *testing.T) {
	const length, next = 3 * chunkSize, 4 * chunkSize
	for _, c := range []struct {
		killed   bool
		restarts int
	}{{false, 0}, {true, 1}, {false, 1}, {true, 2}} {
		disk, p := created(t, 1), newPolicy(0)
		d := opened(t, disk, p)
		log := must.Get(disk.OpenFile(filepath.Join(dir, firstSegment), os.O_RDWR|os.O_CREATE, 0o600))
		disk.SetCapacity(disk.Used() + 2*chunkSize)
		disk.SetHook(func(op crashfs.Op) error {
			if op.Kind != crashfs.Truncate {
				return nil
			}
			if must.Do(log.Sync()); c.killed {
				return syscall.EIO
			}
			return nil
		})
		if d.WriteAt(noise(1, length), 0) == nil {
			t.Fatalf("%+v: the write succeeded", c)
		}
		disk.SetHook(nil)
		disk.SetCapacity(0)
		for range c.restarts {
			must.Pass(t, d.Close())
			d = opened(t, disk, p)
		}
		want, got := noise(2, length), make([]byte, chunkSize)
		must.Pass(t, d.WriteAt(want, next), log.Close())
		disk.FailWriteBack()
		disk.Evict()
		if d.ReadAt(t.Context(), got, next) == nil && !bytes.HasPrefix(want, got) {
			t.Errorf("%+v: a read gave wrong bytes", c)
		}
		_ = d.Close() // it may report the device's failure
	}
}

func TestAFailedWriteNeverPassesForTheNext(t *testing.T) {
	const length, next = 3 * chunkSize, 4 * chunkSize
	failOnce := func(disk *crashfs.FS, kind crashfs.Kind) {
		disk.SetHook(func(op crashfs.Op) error {
			if op.Kind != kind {
				return nil
			}
			disk.SetHook(nil)
			return syscall.EIO
		})
	}
	for fault, cause := range map[string]func(*crashfs.FS){
		"a short write":   func(disk *crashfs.FS) { disk.SetCapacity(disk.Used() + 2*chunkSize) },
		"and no cut":      func(disk *crashfs.FS) { disk.SetCapacity(disk.Used() + 2*chunkSize); failOnce(disk, crashfs.Truncate) },
		"a lost ack file": func(disk *crashfs.FS) { failOnce(disk, crashfs.Truncate) },
	} {
		disk := created(t, 1)
		d := opened(t, disk, newPolicy(0))
		if cause(disk); d.WriteAt(noise(1, length), 0) == nil {
			t.Fatalf("%s: the write succeeded", fault)
		}
		disk.SetCapacity(0)
		log := must.Get(disk.OpenFile(filepath.Join(dir, firstSegment), os.O_RDWR, 0))
		disk.SetHook(func(op crashfs.Op) error { // the device takes all that comes before the next write
			if op.Kind == crashfs.Write {
				return log.Sync()
			}
			return nil
		})
		want, got := noise(2, length), make([]byte, chunkSize)
		must.Pass(t, d.WriteAt(want, next), log.Close())
		disk.SetHook(nil)
		disk.FailWriteBack()
		disk.Evict()
		if d.ReadAt(t.Context(), got, next) == nil && !bytes.HasPrefix(want, got) {
			t.Errorf("%s: a read gave wrong bytes", fault)
		}
		_ = d.Close() // it reports the device's failure
	}
}
