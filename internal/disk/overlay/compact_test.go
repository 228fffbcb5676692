package overlay

import (
	"math/rand/v2"
	"testing"

	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

const block = 4096

// outrun has a guest take all the room that it is given, just after a pass has chosen its segments.
// Each segment holds blocks from all over the disk, so none is empty before the pass is nearly done.
func outrun(t *testing.T, disk *crashfs.FS, d, greedy *Disk, blocks int) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, at := range random.Perm(blocks) {
		for range 3 {
			must.Pass(t, d.WriteAt(noise(uint64(at), block), int64(at)*2*block))
		}
	}
	before, began := d.Usage(), false
	disk.SetHook(func(op crashfs.Op) error {
		if op.Kind == crashfs.Read && !began {
			began = true
			for greedy.tryAdmit(2*block, writing) == nil {
				must.Pass(t, greedy.appendData(noise(1, block), block, byGuest))
				greedy.appending.Unlock()
			}
		}
		return nil
	})
	d.maintaining.Lock()
	freed, err := d.compact(2)
	d.maintaining.Unlock()
	if !began || !freed || err != nil {
		t.Errorf("the pass took the overlay from %d bytes to %d, and freed no segment: %v", before, d.Usage(), err)
	}
	got := make([]byte, block)
	for at := range int64(blocks) {
		must.Pass(t, d.ReadAt(t.Context(), got, at*2*block))
		expectSectorsFrom(t, got, noise(uint64(at), block))
		must.Pass(t, d.WriteAt(got, at*2*block))
	}
}

// openedIn opens an overlay that compacts only when it must.
func openedIn(t *testing.T, disk *crashfs.FS, folder string, p policy) *Disk {
	p.segmentSize, p.recordSize, p.slack, p.pageExtents = 256<<10, 64<<10, 1<<40, 1<<20
	must.Pass(t, Create(disk, folder))
	d := stepwise(must.Get(open(disk, folder, image, 1<<30, p)))
	t.Cleanup(func() { d.Close() })
	return d
}

func TestAGuestCannotTakeTheRoomThatAPassCountsOn(t *testing.T) {
	disk := crashfs.New(1)
	d := openedIn(t, disk, dir, policy{limit: 8 << 20})
	outrun(t, disk, d, d, 400)
}

func TestNoGuestCanTakeTheHostsRoomThatAPassCountsOn(t *testing.T) {
	for _, neighbour := range []bool{false, true} {
		disk := crashfs.New(1)
		disk.SetCapacity(8 << 20)
		p := policy{room: NewRoom(func() (int64, int64, error) { return disk.Space(dir) })}
		d := openedIn(t, disk, dir, p)
		greedy := d
		if neighbour {
			greedy = openedIn(t, disk, "/other", p)
		}
		outrun(t, disk, d, greedy, 400)
	}
}
