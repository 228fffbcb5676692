package overlay

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// smallHost is a file system of 4 MiB that overlays share.
type smallHost struct {
	*crashfs.FS
	t      *testing.T
	room   *Room
	guests int
}

const hostSize, hostBlock = 4 << 20, 4096

func newSmallHost(t *testing.T) *smallHost {
	h := &smallHost{FS: crashfs.New(1), t: t}
	h.SetCapacity(hostSize)
	h.room = NewRoom(func() (int64, int64, error) { return h.Space("/") })
	return h
}

func (h *smallHost) guest() *Disk {
	h.guests++
	path := fmt.Sprint(dir, h.guests)
	must.Pass(h.t, Create(h, path))
	p := newPolicy(0)
	p.segmentSize, p.recordSize, p.wal, p.room = 64<<10, 64<<10, 16<<10, h.room
	d := must.Get(open(h, path, image, 2*hostSize, p))
	h.t.Cleanup(func() { must.Pass(h.t, d.Close()) })
	return d
}

// fill writes until the guest is refused, and returns how far it got.
func (h *smallHost) fill(d *Disk) (end int64) {
	for block := noise(1, hostBlock); ; end += hostBlock {
		if err := d.WriteAt(block, end); errors.Is(err, syscall.ENOSPC) {
			return end
		} else if err != nil || d.Flush() != nil {
			h.t.Fatal(err)
		}
	}
}

func TestTheLargestWriterIsRefusedFirstAndTheReserveStays(t *testing.T) {
	h := newSmallHost(t)
	hog, neighbour := h.guest(), h.guest()
	if taken := h.fill(hog); taken < hostSize*8/10 {
		t.Errorf("a lone guest got only %d bytes", taken)
	}
	if left := h.fill(neighbour); left < hostSize/16 {
		t.Errorf("its neighbour got only %d bytes", left)
	}
	for range 10 {
		h.fill(h.guest())
	}
	if free := hostSize - h.Used(); free < hostSize/64*9/10 {
		t.Errorf("guests left the node %d bytes", free)
	}
}

func TestARefusedGuestGoesOnOnceItOrAnotherFreesSpace(t *testing.T) {
	h := newSmallHost(t)
	hog := h.guest()
	end := h.fill(hog)
	must.Pass(t, hog.Zero(end/2, end/2))
	for i := range int64(2 * hostSize / hostBlock) { // twice the host's size, so it takes compaction
		must.Pass(t, hog.WriteAt(noise(2, hostBlock), i*7919%(end/2/hostBlock)*hostBlock))
	}
	end = h.fill(hog)
	h.SetCapacity(2 * hostSize)
	must.Pass(t, hog.WriteAt(noise(3, hostBlock), end))
}
