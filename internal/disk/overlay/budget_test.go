package overlay

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// limitedFS has only so many descriptors.
type limitedFS struct {
	vfs.FS
	open, limit atomic.Int64
}

type countedFile struct {
	vfs.File
	fs *limitedFS
}

func (l *limitedFS) OpenFile(path string, flag int, perm fs.FileMode) (vfs.File, error) {
	if l.open.Load() >= l.limit.Load() {
		return nil, syscall.EMFILE
	}
	file, err := l.FS.OpenFile(path, flag, perm)
	if err != nil {
		return nil, err
	}
	l.open.Add(1)
	return countedFile{file, l}, nil
}

func (l *limitedFS) SyncDir(path string) error {
	if l.open.Load() >= l.limit.Load() {
		return errors.Join(vfs.ErrSyncNotTried, syscall.EMFILE)
	}
	return l.FS.SyncDir(path)
}

func (f countedFile) Close() error {
	f.fs.open.Add(-1)
	return f.File.Close()
}

func limited(disk vfs.FS, limit int64) *limitedFS {
	l := &limitedFS{FS: disk}
	l.limit.Store(limit)
	return l
}

// scatter writes single bytes, none beside another, to d and to its model.
func scatter(t *testing.T, d *Disk, model []byte, count int) {
	t.Helper()
	for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(diskSize / 2)[:count] {
		model[2*i]++
		must.Pass(t, d.WriteAt(model[2*i:2*i+1], int64(2*i)))
	}
}

func TestOverlaysShareOneBoundOnMemoryAndDescriptors(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const memory, files = 200 << 10, 24
		disk, p := limited(crashfs.New(1), files+1), newPolicy(0) // a new segment is opened before an old one is closed
		p.segmentSize, p.recordSize, p.budget = 8<<10, 4<<10, NewBudget(memory, files)
		var disks []*Disk
		expectWithinBudget := func() {
			synctest.Wait()
			var used int
			for _, d := range disks {
				used += len(d.extents.pages) * pageOverhead
				for _, page := range d.extents.pages {
					used += cap(page.extents) * extentSize
				}
			}
			if slack := len(disks) * 3 * pageSize; used > memory+slack || disk.open.Load() > files { // for the last write's pages
				t.Fatalf("%d overlays take %d bytes and %d descriptors", len(disks), used, disk.open.Load())
			}
		}
		var model []byte
		for i := range 3 {
			path := fmt.Sprint("/vm", i)
			must.Pass(t, Create(disk.FS, path))
			disk.limit.Add(3) // the others give up their excess only once it is open
			d, err := open(disk, path, image, diskSize, p)
			must.Pass(t, err)
			disks, model = append(disks, d), blankDisk()
			expectWithinBudget()
			disk.limit.Add(-3)
			scatter(t, d, model, 15000)
			expectContents(t, d, model)
			expectWithinBudget()
		}
		for i, d := range disks {
			must.Pass(t, d.Flush(), d.saveCheckpoint(), d.Close())
			disk.limit.Add(3)
			again, err := open(disk, d.dir, image, diskSize, p)
			must.Pass(t, err)
			defer again.Close()
			disks[i] = again
			expectContents(t, again, model)
			expectWithinBudget()
		}
	})
}

func TestAMapThatFillsTheBudgetStopsOnlyItsOwnGuest(t *testing.T) {
	t.Parallel()
	p := newPolicy(0)
	p.pageExtents, p.budget = 4, NewBudget(200*pageOverhead, 0)
	greedy, modest := opened(t, created(t, 1), p), opened(t, created(t, 2), p)
	var err error
	for i := int64(0); i < 1000 && err == nil; i++ {
		err = greedy.WriteAt([]byte{2}, 2*i)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	scatter(t, modest, blankDisk(), 50)
	must.Pass(t, modest.Close(), greedy.Zero(0, diskSize), greedy.WriteAt([]byte{2}, 5), greedy.Close())
	if pages := p.budget.pages.Load(); pages != 0 {
		t.Fatalf("%d pages are still counted", pages)
	}
}

func TestADamagedSpillFileGivesNoWrongBytes(t *testing.T) {
	disk, want := created(t, 1), blankDisk()
	d := stepwise(opened(t, disk, tiny))
	scatter(t, d, want, 50)
	_, err := d.spill.file.WriteAt(make([]byte, int64(d.spill.slots)*tiny.slotSize()), 0)
	must.Pass(t, err)
	for _, err := range []error{d.ReadAt(t.Context(), make([]byte, diskSize), 0), d.saveCheckpoint()} {
		if !errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
	}
	must.Pass(t, d.Close())
	expectSectorsFrom(t, recovered(t, disk, tiny), want)
}

func TestAMomentWithoutDescriptorsDoesNoLastingHarm(t *testing.T) {
	t.Parallel()
	for steps := range 40 {
		power, h := created(t, 1), newHistory(blankDisk())
		disk := limited(power, 100)
		d := stepwise(opened(t, disk, tiny))
		must.Pass(t, h.run(d, 1, steps))
		disk.limit.Store(0)
		if err := errors.Join(d.Flush(), h.run(d, 2, 100)); !errors.Is(err, syscall.EMFILE) {
			t.Fatal(err)
		}
		disk.limit.Store(100)
		h = newHistory(contents(t, d))
		must.Pass(t, d.Flush(), h.run(d, 3, 10), d.Flush())
		expectSectorsFrom(t, recovered(t, power.Crash(), tiny), h.latest())
		must.Pass(t, d.Close())
	}
}

func TestAGuestWaitsOutAMomentWithoutDescriptors(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := limited(created(t, 1), 100)
		d := opened(t, vfs.Retrying(disk, vfs.AwaitDescriptor), newPolicy(0))
		for _, step := range []func() error{func() error { return d.WriteAt([]byte{1}, 0) }, d.Flush} {
			disk.limit.Store(0)
			time.AfterFunc(9900*time.Millisecond, func() { disk.limit.Store(100) }) // just within the 10 s
			must.Pass(t, step())
		}
		must.Pass(t, d.Close())
	})
}

// A checkpoint walks the map while the guest changes it.
func TestWritesGoOnDuringACheckpoint(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		disk, h := created(t, seed), newHistory(blankDisk())
		p := tiny
		p.slack = 1 << 30
		d := stepwise(opened(t, disk, p))
		must.Pass(t, h.run(d, seed, 60))
		random, writing := rand.New(rand.NewPCG(seed, 2)), false
		disk.SetHook(func(op crashfs.Op) error {
			if !writing && op.Kind == crashfs.Read && filepath.Base(op.Path) == spillName && random.IntN(3) == 0 {
				writing = true
				must.Pass(t, h.change(d, random))
				writing = false
			}
			return nil
		})
		before := d.end
		must.Pass(t, d.saveCheckpoint())
		if disk.SetHook(nil); d.end == before {
			t.Fatal("nothing was written meanwhile")
		}
		expectSectorsFrom(t, recovered(t, disk.Crash(), p), h.latest())
		must.Pass(t, d.Close())
	}
}

func TestAGuestThatOutrunsMaintenanceRestsBrieflyAndOften(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := created(t, 1)
		p := newPolicy(0)
		p.slack = 4 << 20
		d := opened(t, disk, p)
		disk.SetHook(func(op crashfs.Op) error {
			if op.Kind == crashfs.Rename { // a slow checkpoint
				time.Sleep(500 * time.Millisecond)
			}
			return nil
		})
		began := time.Now()
		for i := range int64(20000) {
			if d.check(d.overdue) {
				t.Fatalf("write %d must wait for the whole checkpoint", i)
			}
			must.Pass(t, d.WriteAt([]byte{1}, i))
			synctest.Wait()
		}
		if time.Since(began) < time.Second {
			t.Fatal("no checkpoint held the guest back")
		}
		must.Pass(t, d.Close())
	})
}
