package nbd

import (
	"bytes"
	"testing"
	"time"

	"swarmboot/internal/disk/device"
)

func TestDisksShareABudgetButEachKeepsItsOrdinaryReads(t *testing.T) {
	const large, ordinary = 8 << 20, 256 << 10
	budget := device.NewBudget(10 * large)
	disk, stalled, _ := stallingDisk(large)
	send := func(size uint32, count int, wantStalled int32) {
		t.Helper()
		serve(t, device.Config{Disk: disk, Budget: budget}).transmit(t, false).put(bytes.Repeat(request{command: cmdRead, length: size}.append(nil), count))
		eventually(t, "the reads reach the disk", func() bool { return stalled.Load() >= wantStalled })
		if time.Sleep(10 * time.Millisecond); stalled.Load() != wantStalled { // room for a mistake
			t.Fatalf("%d requests are in progress, want %d", stalled.Load(), wantStalled)
		}
	}
	send(large, 7, 7)
	send(large, 7, 10)
	send(ordinary, 20, 10+16)
}

func TestADisksConnectionsShareItsAllowance(t *testing.T) {
	const ordinary, connections = 256 << 10, 4
	disk, stalled, _ := stallingDisk(ordinary)
	f := serve(t, device.Config{Disk: disk, Budget: device.NewBudget(2 * ordinary)})
	var wires []wire
	for range connections {
		wires = append(wires, f.transmit(t, false))
	}
	for _, w := range wires {
		w.put(bytes.Repeat(request{command: cmdRead, length: ordinary}.append(nil), 20))
	}
	const want = device.OwnBytes/ordinary + 2
	eventually(t, "the reads reach the disk", func() bool { return stalled.Load() >= want })
	if time.Sleep(10 * time.Millisecond); stalled.Load() != want { // room for a mistake
		t.Fatalf("%d requests are in progress, want %d", stalled.Load(), want)
	}
}

func TestManyDisksStayWithinTheBudget(t *testing.T) {
	const ordinary, small, disks, each = 256 << 10, 4 << 10, 64, device.OwnBytes
	budget := device.NewBudget(each)
	disk, stalled, _ := stallingDisk(ordinary)
	var wires []wire
	for range disks {
		wires = append(wires, serve(t, device.Config{Disk: disk, Budget: budget}).transmit(t, false))
	}
	stall := func(wires []wire, size uint32, count int, want int32) {
		t.Helper()
		for _, w := range wires {
			w.put(bytes.Repeat(request{command: cmdRead, length: size}.append(nil), count))
		}
		eventually(t, "the reads reach the disk", func() bool { return stalled.Load() >= want })
		if time.Sleep(10 * time.Millisecond); stalled.Load() != want { // room for a mistake
			t.Fatalf("%d requests are in progress, want %d", stalled.Load(), want)
		}
	}
	stall(wires[1:], ordinary, 20, 2*each/ordinary) // the shared and the oversize bytes
	stall(wires[:1], small, 20, 2*each/ordinary+each/disks/small)
}
