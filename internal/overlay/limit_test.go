package overlay

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"swarmboot/internal/vfs/crashfs"
)

func TestLimitIsNeverPassedAndAFullGuestCanGoOn(t *testing.T) {
	const limit, block = 1 << 20, 4096
	disk, random := created(t, 1), rand.New(rand.NewPCG(1, 1))
	d, err := Open(disk, dir, image, Options{Size: 2 * limit, Limit: limit})
	must(t, err)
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
	must(t, d.Zero(kept, full-kept))
	for range 1000 {
		must(t, write(random.Int64N(kept/block)*block))
	}
	expectContents(t, d, model)
}

func TestOverwritingTakesBoundedSpace(t *testing.T) {
	disk := created(t, 1)
	d := stepwise(opened(t, disk, tiny)) // as if maintenance never got its turn
	defer d.Close()
	for i := range int64(2000) {
		must(t, d.WriteAt(noise(1, 1000), i*7919%(diskSize-1000)))
		if used := disk.Used(); used > 2*diskSize+8*tiny.slack || d.Usage() > used || d.Usage() < used-markSize-tiny.padding {
			t.Fatalf("%d bytes on disk, and Usage says %d", used, d.Usage())
		}
	}
}

func TestTheMapIsBounded(t *testing.T) {
	p := newPolicy(0)
	p.maxExtents = 100
	d := opened(t, created(t, 1), p)
	defer d.Close()
	want := blankDisk()
	for i := range int64(1000) { // neighbours are joined
		want[i] = 2
		must(t, d.WriteAt([]byte{2}, i))
	}
	expectContents(t, d, want)
	var err error
	for i := int64(0); i < 200 && err == nil; i++ {
		err = d.WriteAt([]byte{2}, 2000+2*i)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	must(t, d.Zero(0, diskSize), d.WriteAt([]byte{2}, 5))
}

func TestFullDiskIsRecoverable(t *testing.T) {
	for spare := int64(1); spare < 30000; spare += 997 {
		disk, h := created(t, 1), newHistory(blankDisk())
		d := stepwise(opened(t, disk, tiny))
		must(t, h.run(d, 1, 10))
		disk.SetCapacity(disk.Used() + spare)
		if err := h.run(d, 2, 1000); !errors.Is(err, syscall.ENOSPC) {
			t.Fatal(err)
		}
		must(t, d.Flush())
		got := contents(t, d)
		h.expectAfterKill(t, got)

		restarted := disk.Kill()
		restarted.SetCapacity(restarted.Used())
		again := opened(t, restarted, tiny)
		expectContents(t, again, got)
		must(t, again.Close())

		disk.SetCapacity(0)
		h = newHistory(bytes.Clone(got))
		must(t, h.run(d, 3, 20), d.Close())
		expectSectorsFrom(t, recovered(t, disk.Crash(), tiny), h.latest())
	}
}
