package overlay

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestLimitIsNeverPassedAndAFullGuestCanGoOn(t *testing.T) {
	const limit, block = 1 << 20, 4096
	disk, random := created(t, 1), rand.New(rand.NewPCG(1, 1))
	d, err := Open(disk, dir, image, Options{Size: 2 * limit, Limit: limit})
	must.Pass(t, err)
	defer d.Close()
	disk.SetHook(func(op crashfs.Op) error {
		if used := disk.Used(); used > limit {
			t.Errorf("%d bytes on disk before %v", used, op)
		}
		return nil
	})
	model := contents(t, d)
	write := func(off int64) error {
		p := noise(random.Uint64(), block)
		err := d.WriteAt(p, off)
		if err == nil {
			copy(model[off:], p)
		}
		return err
	}
	var full int64
	for err = write(full); err == nil; err = write(full) {
		full += block
	}
	if !errors.Is(err, syscall.ENOSPC) || full < limit*85/100 {
		t.Fatalf("after %d bytes: %v", full, err)
	}
	const kept = limit * 3 / 4
	clear(model[kept:full])
	must.Pass(t, d.Zero(kept, full-kept))
	for range 1000 {
		must.Pass(t, write(random.Int64N(kept/block)*block))
	}
	expectContents(t, d, model)
}

// usedWithSpill also counts the spill file, which has no name.
func usedWithSpill(t *testing.T, disk *crashfs.FS, d *Disk) int64 {
	if d.spill.file == nil {
		return disk.Used()
	}
	size, err := d.spill.file.Size()
	must.Pass(t, err)
	return disk.Used() + size
}

func TestTheLimitCoversTheSpilledMap(t *testing.T) {
	disk := created(t, 1)
	d := stepwise(opened(t, disk, underLimit))
	defer d.Close()
	var err error
	for off := int64(0); err == nil; off += 2 {
		err = d.WriteAt([]byte{2}, off)
	}
	// The next checkpoint is written beside the last.
	if used := usedWithSpill(t, disk, d); !errors.Is(err, syscall.ENOSPC) || used+d.nextCheckpoint() > underLimit.limit {
		t.Fatalf("%d bytes on disk: %v", used, err)
	}
}

func TestOverwritingTakesBoundedSpace(t *testing.T) {
	disk := created(t, 1)
	d := stepwise(opened(t, disk, tiny)) // as if maintenance never got its turn
	defer d.Close()
	for i := range int64(2000) {
		must.Pass(t, d.WriteAt(noise(1, 1000), i*7919%(diskSize-1000)))
		if used := usedWithSpill(t, disk, d); used > 2*diskSize+8*tiny.slack || d.Usage() > used+tiny.slotSize() || d.Usage() < used-markSize {
			t.Fatalf("%d bytes on disk, and Usage says %d", used, d.Usage())
		}
	}
}

func TestFullDiskIsRecoverable(t *testing.T) {
	for spare := int64(1); spare < 30000; spare += 997 {
		disk, h := created(t, 1), newHistory(blankDisk())
		d := stepwise(opened(t, disk, tiny))
		must.Pass(t, h.run(d, 1, 10))
		disk.SetCapacity(disk.Used() + spare)
		if err := h.run(d, 2, 1000); !errors.Is(err, syscall.ENOSPC) {
			t.Fatal(err)
		}
		must.Pass(t, d.Flush())
		got := contents(t, d)
		h.expectAfterKill(t, got)

		restarted := disk.Kill()
		restarted.SetCapacity(restarted.Used())
		again := opened(t, restarted, tiny)
		expectContents(t, again, got)
		must.Pass(t, again.Close())

		disk.SetCapacity(0)
		h = newHistory(bytes.Clone(got))
		must.Pass(t, h.run(d, 3, 20), d.Close())
		expectSectorsFrom(t, recovered(t, disk.Crash(), tiny), h.latest())
	}
}
