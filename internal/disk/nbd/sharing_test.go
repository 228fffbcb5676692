package nbd

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"swarmboot/internal/disk/device"
)

func TestADisksManyConnectionsTakeNothingFromItsNeighbour(t *testing.T) {
	const ordinary, large, connections = 256 << 10, 1 << 20, 40
	budget := device.NewBudget(2 * device.OwnBytes)
	greedy, held, _ := stallingDisk(large)
	f := serve(t, device.Config{Disk: greedy, Budget: budget})
	var wires []wire
	for range connections {
		wires = append(wires, f.transmit(t, false))
	}
	for _, w := range wires {
		w.put(bytes.Repeat(request{command: cmdRead, length: large}.append(nil), 4))
	}
	const shared = 2 * device.OwnBytes / large // a connection that gets four of these needs nothing of its own
	eventually(t, "the greedy disk has its own and all that is shared", func() bool { return held.Load() >= shared+connections-shared/4 })

	modest, stalled, _ := stallingDisk(ordinary)
	serve(t, device.Config{Disk: modest, Budget: budget}).transmit(t, false).put(bytes.Repeat(request{command: cmdRead, length: ordinary}.append(nil), 16))
	eventually(t, "all the neighbour's reads reach its disk", func() bool { return stalled.Load() == 16 })
}

// measuredDisk notes the largest buffer that it is shown.
type measuredDisk struct {
	*memoryDisk
	largest     atomic.Int64
	splitSector atomic.Bool // a write began inside a sector, and not where the client's did
}

func (d *measuredDisk) note(p []byte) { d.largest.Store(max(d.largest.Load(), int64(len(p)))) }

func (d *measuredDisk) ReadAt(ctx context.Context, p []byte, off int64) error {
	d.note(p)
	return d.memoryDisk.ReadAt(ctx, p, off)
}

func (d *measuredDisk) WriteAt(p []byte, off int64) error {
	d.note(p)
	if off != longOffset && off%sectorSize != 0 {
		d.splitSector.Store(true)
	}
	return d.memoryDisk.WriteAt(p, off)
}

const longOffset, longLength = 7, 2*device.OwnBytes + 13

func TestRequestsLongerThanTheBudgetAreServedInParts(t *testing.T) {
	disk := &measuredDisk{memoryDisk: newMemoryDisk(longOffset + longLength)}
	f := serve(t, device.Config{Disk: disk, Budget: device.NewBudget(device.OwnBytes)})
	simple, structured, want := f.transmit(t, false), f.transmit(t, true), randomBytes(1, longLength)

	simple.put(append(request{flagFUA, cmdWrite, 1, longOffset, longLength}.append(nil), want...))
	if simple.expect(1, 0); !bytes.Equal(disk.snapshot()[longOffset:], want) || disk.flushes.Load() != 1 {
		t.Fatalf("the write left wrong bytes, or made %d flushes", disk.flushes.Load())
	}
	if disk.splitSector.Load() {
		t.Error("two parts share a sector, which a power loss could tear")
	}
	simple.put(request{0, cmdRead, 2, longOffset, longLength}.append(nil))
	if simple.expect(2, 0); !bytes.Equal(simple.take(longLength), want) {
		t.Error("the simple reply has wrong bytes")
	}
	structured.put(request{flagDF, cmdRead, 3, longOffset, longLength}.append(nil))
	if !bytes.Equal(structured.expect(3, 0)[8:], want) {
		t.Error("the unfragmented reply has wrong bytes")
	}
	structured.put(request{0, cmdRead, 4, longOffset, longLength}.append(nil))
	got := make([]byte, longLength)
	for done := false; !done; {
		header := structured.take(simpleReplySize + 4)
		body := structured.take(int(be.Uint32(header[simpleReplySize:])))
		copy(got[be.Uint64(body)-longOffset:], body[8:])
		done = be.Uint16(header[4:]) == chunkDone
	}
	if !bytes.Equal(got, want) {
		t.Error("the chunks have wrong bytes")
	}
	if largest := disk.largest.Load(); largest > device.OwnBytes {
		t.Errorf("a buffer had %d bytes, under a budget of %d", largest, device.OwnBytes)
	}
}

func TestAFailedPartFailsItsRequestAndNotTheConnection(t *testing.T) {
	disk := newMemoryDisk(longOffset + longLength)
	disk.before = func(_ context.Context, _ int, off int64) error {
		if off == 3<<20 {
			return errors.New("no origin answers")
		}
		return nil
	}
	w := serve(t, device.Config{Disk: disk, Budget: device.NewBudget(device.OwnBytes)}).transmit(t, false)
	for _, command := range []uint16{cmdRead, cmdWrite} {
		w.put(request{0, command, 1, longOffset, longLength}.withPayload())
		w.expect(1, EIO)
		w.put(request{command: cmdFlush, cookie: 2}.append(nil))
		w.expect(2, 0)
	}
}
