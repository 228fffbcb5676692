package nbd

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"swarmboot/internal/disk/device"
)

// holdingDisk never finishes a read, and counts the bytes of their buffers.
type holdingDisk struct {
	*memoryDisk
	held atomic.Int64
}

func newHoldingDisk(size int) *holdingDisk {
	disk, _, _ := stallingDisk(size)
	return &holdingDisk{memoryDisk: disk}
}

func (d *holdingDisk) ReadAt(ctx context.Context, p []byte, off int64) error {
	d.held.Add(int64(len(p)))
	return d.memoryDisk.ReadAt(ctx, p, off)
}

// ask sends count reads on each wire, after which exactly want bytes must be held.
func (d *holdingDisk) ask(t *testing.T, size uint32, count int, want int64, wires ...wire) {
	t.Helper()
	for _, w := range wires {
		w.put(bytes.Repeat(request{command: cmdRead, length: size}.append(nil), count))
	}
	eventually(t, "the reads reach the disk", func() bool { return d.held.Load() >= want })
	if time.Sleep(10 * time.Millisecond); d.held.Load() != want { // room for a mistake
		t.Fatalf("requests in progress hold %d bytes, want %d", d.held.Load(), want)
	}
}

// connectDisks returns one connection to each of so many new disks.
func (d *holdingDisk) connectDisks(t *testing.T, budget *device.Budget, disks int) (wires []wire) {
	for range disks {
		wires = append(wires, serve(t, device.Config{Disk: d, Budget: budget}).transmit(t, false))
	}
	return wires
}

func TestDisksShareABudgetButEachKeepsItsOrdinaryReads(t *testing.T) {
	const large, ordinary = 8 << 20, 256 << 10
	disk := newHoldingDisk(large)
	wires := disk.connectDisks(t, device.NewBudget(10*large), 3)
	disk.ask(t, large, 7, 7*large, wires[0])
	disk.ask(t, large, 9, 10*large+device.OwnBytes, wires[1])
	disk.ask(t, ordinary, 20, 10*large+2*device.OwnBytes, wires[2])
}

func TestADisksConnectionsShareItsAllowance(t *testing.T) {
	const ordinary, connections = 256 << 10, 4
	disk := newHoldingDisk(ordinary)
	f := serve(t, device.Config{Disk: disk, Budget: device.NewBudget(2 * ordinary)})
	var wires []wire
	for range connections {
		wires = append(wires, f.transmit(t, false))
	}
	disk.ask(t, ordinary, 20, device.OwnBytes+2*ordinary, wires...)
}

func TestEachOfManyDisksHasItsWholeShareAndNoMore(t *testing.T) {
	const ordinary, disks, shared = 256 << 10, 16, device.OwnBytes
	disk := newHoldingDisk(ordinary)
	disk.ask(t, ordinary, 20, disks*device.OwnBytes+shared, disk.connectDisks(t, device.NewBudget(shared), disks)...)
}
