package overlay

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/test/must"
)

const fillLimit = 4 << 20

// filled returns an overlay that has taken one block after another until it was refused, and how far it got.
func filled(t *testing.T, block int64) (d *Disk, full int64) {
	disk := created(t, 1)
	d, err := Open(disk, dir, image, Options{Size: 1 << 30, Limit: fillLimit})
	must.Pass(t, err)
	t.Cleanup(func() { must.Pass(t, d.Close()) })
	want := noise(1, fillLimit)
	for ; ; full += block {
		if err := d.WriteAt(want[full:][:block], full); errors.Is(err, syscall.ENOSPC) {
			break
		} else if err != nil || disk.Used() > fillLimit {
			t.Fatalf("%d bytes on disk: %v", disk.Used(), err)
		}
	}
	got := make([]byte, full)
	must.Pass(t, d.ReadAt(t.Context(), got, 0))
	expectSectorsFrom(t, got, want)
	return d, full
}

func TestSmallWritesCanFillTheLimit(t *testing.T) {
	t.Parallel()
	for _, block := range []int64{512, 1024, 2048, 3072, 4096} {
		if _, full := filled(t, block); full < fillLimit*85/100 {
			t.Errorf("writes of %d bytes filled %d%%", block, full*100/fillLimit)
		}
	}
}

func TestTrimsThatFreeNothingLeaveRoomForThoseThatDo(t *testing.T) {
	t.Parallel()
	for _, step := range []int64{4096, fillLimit / 2} {
		d, full := filled(t, 4096)
		for off := int64(2 * fillLimit); d.Zero(off, 4096) == nil; {
			off += 8192
		}
		for off := int64(0); off+step <= full; off += 2 * step {
			must.Pass(t, d.Zero(off, step))
		}
		must.Pass(t, d.WriteAt(noise(2, fillLimit/8), fillLimit))
	}
}

func TestTrimsThatFreeNothingTakeNoMoreOfTheHostThanWrites(t *testing.T) {
	t.Parallel()
	disk := created(t, 1)
	disk.SetCapacity(2 << 20)
	room := NewRoom(func() (int64, int64, error) { return disk.Space(dir) })
	d, err := Open(disk, dir, image, Options{Size: 1 << 30, Room: room})
	must.Pass(t, err)
	defer d.Close()
	var off int64
	for d.WriteAt(noise(1, 4096), off) == nil {
		off += 4096
	}
	for d.Zero(off, 4096) == nil {
		off += 8192
	}
	if free := room.Free(); free < d.Usage()/timesFree {
		t.Errorf("an overlay of %d bytes has left %d free", d.Usage(), free)
	}
	must.Pass(t, d.Zero(0, off), d.WriteAt(noise(1, 4096), 0))
}

func TestGarbageThatAFullHostKeptGoesOnceThereIsRoom(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var free atomic.Int64
		free.Store(1 << 30)
		p := tiny
		p.budget = nil // a shared one would wake it from outside the bubble
		p.room = NewRoom(func() (int64, int64, error) { return free.Load(), 1 << 30, nil })
		d := opened(t, created(t, 1), p)
		defer d.Close()
		must.Pass(t, d.WriteAt(noise(1, diskSize), 0))
		synctest.Wait()
		free.Store(15 << 20) // within the reserve
		for off := int64(0); off < diskSize; off += 8192 {
			must.Pass(t, d.Zero(off, 8000))
		}
		time.Sleep(time.Minute)
		before := d.Usage()
		free.Store(1 << 30)
		time.Sleep(time.Minute)
		if before < diskSize || d.Usage() > diskSize/2 {
			t.Errorf("%d bytes on the full host, and %d after", before, d.Usage())
		}
	})
}

func TestAGuestCanFreeSpaceWhenOthersHaveTakenTheReserve(t *testing.T) {
	var free atomic.Int64
	free.Store(1 << 30)
	room := NewRoom(func() (int64, int64, error) { return free.Load(), 1 << 30, nil })
	d, err := Open(created(t, 1), dir, image, Options{Room: room})
	must.Pass(t, err)
	defer d.Close()
	must.Pass(t, d.WriteAt(noise(1, 8192), 0))
	free.Store(4096)
	if room.Free() > 0 {
		t.Fatal("the host is not full")
	}
	must.Pass(t, d.Zero(0, 8192))
}
