package vhostuser

import (
	"bytes"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/disk/vhostuser/protocol"
	"swarmboot/internal/lab/virtio"
	"swarmboot/test/must"
)

var blocking = []uint32{protocol.TypeRead, protocol.TypeWrite, protocol.TypeFlush}

// stall sends a request of each blocking kind, as the numbers from 0 on, and waits until all are at the disk's gate.
func (g guest) stall(disk *testDisk) {
	g.t.Helper()
	before := int(disk.held.Load())
	for n, kind := range blocking {
		g.send(n, kind, 0)
		eventually(g.t, "the request reaches the disk", func() bool { return int(disk.held.Load()) == before+n+1 })
	}
}

func (g guest) expectStalled() {
	g.t.Helper()
	var answered []int
	for range blocking {
		if n, status := g.next(0); status == protocol.StatusOK {
			answered = append(answered, n)
		}
	}
	if slices.Sort(answered); !slices.Equal(answered, []int{0, 1, 2}) {
		g.t.Fatalf("the requests %v succeeded", answered)
	}
	g.expectSilence()
}

// maxSlow is how many requests a disk's only connection can have in progress.
const maxSlow = device.MaxRequests

func TestBlockedRequestsHoldUpNoQueue(t *testing.T) {
	disk, open := gatedDisk(t)
	g := serve(t, device.Config{Disk: disk}).guest(3)
	g.stall(disk)
	for sector := range uint64(3 * virtio.QueueSize) { // the ring goes round them
		g.expectSector(5, 1+sector)
	}
	g.offer(2, 6, g.chain(6, protocol.TypeWrite, 9, 512))
	if n, status := g.next(2); n != 6 || status != protocol.StatusOK {
		t.Fatalf("the third queue answered request %d with %d", n, status)
	}
	open()
	g.expectStalled()
}

// watchInterrupts takes over the first queue's, and returns a function that reports whether one has come.
func (g guest) watchInterrupts() func() bool {
	call := must.Get(unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK))
	g.t.Cleanup(func() { unix.Close(call) })
	interrupted := func() bool {
		_, err := unix.Read(call, make([]byte, 8))
		return err == nil
	}
	g.call(protocol.SetVringCall, uint64(0), call)
	eventually(g.t, "the new eventfd gets its first signal", interrupted)
	return interrupted
}

// dawdler keeps its books, after each loan, until it is told to stop.
type dawdler struct {
	*testDisk
	stop <-chan struct{}
}

func (d dawdler) Lend(off, length int64, use func([][]byte, bool)) bool {
	defer func() { <-d.stop }()
	return d.testDisk.Lend(off, length, use)
}

func TestTheGuestIsInterruptedBeforeTheDiskKeepsItsBooks(t *testing.T) {
	g := serve(t, device.Config{Disk: dawdler{newDisk(), t.Context().Done()}}).guest(1)
	interrupted := g.watchInterrupts()
	g.send(0, protocol.TypeRead, 1)
	eventually(t, "the guest is interrupted", interrupted)
	g.expect(0, protocol.StatusOK)
}

func TestAGuestsRequestsInProgressAreBounded(t *testing.T) {
	const queues = maxSlow/virtio.QueueSize + 2
	disk, open := gatedDisk(t)
	g := serve(t, device.Config{Disk: disk}).guest(queues)
	for queue := range queues {
		g.offer(queue, queue, g.chain(queue, protocol.TypeFlush, 0, 0))
		for range virtio.QueueSize - 1 {
			g.Queues[queue].Offer(uint16(4 * queue))
		}
	}
	eventually(t, "the flushes reach the disk", func() bool { return disk.held.Load() >= maxSlow })
	if g.expectSilence(); disk.held.Load() != maxSlow {
		t.Errorf("%d requests are in progress", disk.held.Load())
	}
	open()
	for i := range queues * virtio.QueueSize {
		g.next(i % queues)
	}
}

func TestASmallPartTakesFewRequestsFromEachQueueInTurn(t *testing.T) {
	const clients, places = 32, device.OwnBytes / 32 / (4 << 10)
	disk, _ := gatedDisk(t)
	b := serve(t, device.Config{Disk: disk})
	for range clients - 1 {
		idle := must.Get(net.Dial("unix", b.path))
		t.Cleanup(func() { idle.Close() })
	}
	g := b.guest(2)
	g.send(0, protocol.TypeFlush, 0)
	for range virtio.QueueSize - 1 {
		g.Queues[0].Offer(0)
	}
	eventually(t, "the flushes reach the disk", func() bool { return disk.held.Load() >= places })
	if g.expectSilence(); disk.held.Load() != places {
		t.Fatalf("%d requests are in progress, want %d", disk.held.Load(), places)
	}
	g.offer(1, 1, g.chain(1, protocol.TypeRead, 3, 512))
	for finished := range int32(2) {
		disk.gate <- struct{}{}
		eventually(t, "another flush takes its place", func() bool { return disk.held.Load() > places+finished })
	}
	if n, status := g.next(1); n != 1 || status != protocol.StatusOK {
		t.Errorf("request %d was answered with %d", n, status)
	}
}

func TestARestartRepeatsExactlyTheUnfinishedRequests(t *testing.T) {
	disk := newDisk()
	b := serve(t, device.Config{Disk: disk})
	g := b.guest(2)
	for round := range uint64(3) {
		disk.mu.Lock()
		disk.gate = make(chan struct{})
		disk.mu.Unlock()
		g.stall(disk)
		g.send(3, protocol.TypeWrite, 100+round) // overtakes them, and its buffer is then reused
		g.expect(3, protocol.StatusOK)
		g.data(3)[0]++

		closed := make(chan error)
		go func() { closed <- b.Close() }()
		_, _ = protocol.Receive(g.Conn)
		close(disk.gate)
		must.Pass(t, <-closed)
		g.expectSilence()
		disk.writes = nil
		g.offer(1, 4, g.chain(4, protocol.TypeRead, 4, 512)) // while no back end listens

		b.start()
		g.connect(b).expectStalled()
		if n, _ := g.next(1); n != 4 || !bytes.Equal(g.data(4)[:512], image[4*512:][:512]) {
			t.Fatal("a request from the gap went wrong")
		}
		if _, writes, _ := disk.settled(); !slices.Equal(writes, []int64{0}) {
			t.Fatalf("the writes at %v were repeated", writes)
		}
	}
}

func TestAReconnectionWaitsForTheWritesOfTheLast(t *testing.T) {
	disk, open := gatedDisk(t)
	b := serve(t, device.Config{Disk: disk})
	g := b.guest(1)
	g.stall(disk)
	g.HangUp()
	connected := make(chan error)
	go func() { connected <- g.Connect(t.Context(), b.path) }()
	eventually(t, "the second connection is accepted", func() bool { return b.Clients() == 2 })
	if g.expectSilence(); int(disk.held.Load()) != len(blocking) {
		t.Error("a write was repeated while its first attempt could still land")
	}
	open()
	must.Pass(t, <-connected)
	g.expectStalled()
}

func TestAFrontEndWithNoRecordReconnectsOnlyWhenIdle(t *testing.T) {
	disk, _ := gatedDisk(t)
	b, g := serve(t, device.Config{Disk: disk}), newGuest(t, 1)
	g.NoRecord = true
	g.connect(b).expectSector(0, 1)
	g.connect(b).send(0, protocol.TypeRead, 0)
	g.send(1, protocol.TypeWrite, 1)
	g.expect(1, protocol.StatusOK)
	if g.Connect(t.Context(), b.path) == nil {
		t.Fatal("the back end guessed which requests are unfinished")
	}
	eventually(t, "the cause is logged", func() bool { return strings.Contains(b.logged(), "kept no record") })
}

func TestStoppingAQueueFinishesItsRequestsAndTakesNoMore(t *testing.T) {
	disk, open := gatedDisk(t)
	g := serve(t, device.Config{Disk: disk}).guest(1)
	g.stall(disk)
	must.Pass(t, (&protocol.Message{Kind: protocol.GetVringBase, Body: protocol.Encode(protocol.VringState{})}).Send(g.Conn))
	g.expectSilence()
	open()
	var state protocol.VringState
	if must.Pass(t, must.Get(protocol.Receive(g.Conn)).Decode(&state)); int(state.Num) != len(blocking) {
		t.Errorf("the queue stopped at %d", state.Num)
	}
	g.send(5, protocol.TypeRead, 1)
	g.expectStalled()
	kick := must.Get(unix.Eventfd(0, unix.EFD_CLOEXEC))
	defer unix.Close(kick)
	g.call(protocol.SetVringEnable, protocol.VringState{})
	g.call(protocol.SetVringKick, uint64(0), kick)
	g.expectSilence()
	g.call(protocol.SetVringEnable, protocol.VringState{Num: 1})
	g.expect(5, protocol.StatusOK)
}

func TestCloudHypervisorsWays(t *testing.T) {
	disk, open := gatedDisk(t)
	g := serve(t, device.Config{Disk: disk}).guest(1)
	config := g.call(protocol.GetConfig, protocol.Encode(protocol.ConfigRange{Offset: 256, Size: 8}, uint64(0))).Body
	if !bytes.Equal(config, protocol.Encode(protocol.ConfigRange{Offset: 256, Size: 8}, uint64(diskSize/512))) {
		t.Errorf("the configuration at 256 is %x", config)
	}
	g.stall(disk)
	defer time.AfterFunc(30*time.Millisecond, open).Stop() // room for a mistake
	g.call(protocol.SetVringEnable, protocol.VringState{})
	for n := range blocking {
		if g.slot(n)[statusAt] == unset {
			t.Errorf("request %d was still in progress when its queue had been disabled", n)
		}
	}
}

func TestAHangUpIsNoticedWhileAQueueIsStopping(t *testing.T) {
	disk, _ := gatedDisk(t)
	b := serve(t, device.Config{Disk: disk})
	g := b.guest(1)
	g.send(0, protocol.TypeRead, 0)
	eventually(t, "the read stalls", func() bool { return disk.held.Load() == 1 })
	for range 3 { // QEMU sends the next without waiting
		must.Pass(t, (&protocol.Message{Kind: protocol.GetVringBase, Body: protocol.Encode(protocol.VringState{})}).Send(g.Conn))
	}
	g.HangUp()
	if eventually(t, "the client is gone", func() bool { return b.Clients() == 0 }); b.logged() != "" {
		t.Error(b.logged())
	}
}

func TestMemoryIsPluggedInUnderAStalledRead(t *testing.T) {
	disk, open := gatedDisk(t)
	g, added := serve(t, device.Config{Disk: disk}).guest(1), newGuest(t, 0)
	g.send(0, protocol.TypeRead, 0)
	eventually(t, "the read stalls", func() bool { return disk.held.Load() == 1 })
	first := g.Region()
	second := protocol.Region{Guest: first.Size, Size: 1000, User: 4096, Offset: 5000}
	g.call(protocol.SetMemTable, protocol.Encode(protocol.MemTable{Count: 2}, second, first), int(added.File.Fd()), int(g.File.Fd()))

	across := g.chain(1, protocol.TypeRead, 4, 1024)
	across[1].Address = first.Size - 24
	g.offer(0, 1, across)
	g.expect(1, protocol.StatusOK)
	open()
	g.expect(0, protocol.StatusOK)
	if !bytes.Equal(slices.Concat(g.Memory[first.Size-24:], added.Memory[5000:6000]), image[4*512:][:1024]) || !bytes.Equal(g.data(0)[:512], image[:512]) {
		t.Error("a read is wrong")
	}
}
