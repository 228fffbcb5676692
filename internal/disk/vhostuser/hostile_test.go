package vhostuser

import (
	"bytes"
	"io"
	"math"
	"net"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/disk/vhostuser/protocol"
	"swarmboot/internal/disk/vhostuser/virtqueue"
	"swarmboot/internal/lab/virtio"
	"swarmboot/test/must"
)

// held counts this process's descriptors, and its mappings of memfds.
func held() int {
	return len(must.Get(os.ReadDir("/proc/self/fd"))) + bytes.Count(must.Get(os.ReadFile("/proc/self/maps")), []byte("/memfd:"))
}

// expectOnlyItIsDropped lets a guest misbehave beside another.
func expectOnlyItIsDropped(t *testing.T, cause string, misbehave func(g guest, disk *testDisk, open func())) {
	t.Run(cause, func(t *testing.T) {
		disk, open := gatedDisk(t)
		b := serve(t, device.Config{Disk: disk})
		bystander := b.guest(1)
		before := held()
		g := guest{must.Get(virtio.NewMachine(1, 32*slotSize)), t}.connect(b)
		misbehave(g, disk, open)
		eventually(t, "the guest is dropped", func() bool { return b.Clients() == 1 })
		if _, writes, _ := disk.settled(); !strings.Contains(b.logged(), cause) || len(writes) > 0 {
			t.Errorf("the disk got the writes %v, and the log has: %s", writes, b.logged())
		}
		bystander.expectSector(0, 7)
		g.Close()
		eventually(t, "nothing of it is left", func() bool { return held() <= before })
	})
}

func TestABadChainCostsOnlyItsConnection(t *testing.T) {
	type chain = []virtio.Descriptor
	const table = virtqueue.IsTable
	for _, c := range []struct {
		cause string
		spoil func(g guest, c chain)
	}{
		{"outside the guest's memory", func(_ guest, c chain) { c[0].Address = 1 << 50 }},
		{"outside the guest's memory", func(_ guest, c chain) { c[1].Address = math.MaxUint64 - 100 }},
		{"outside the guest's memory", func(g guest, c chain) { c[1].Address = uint64(len(g.Memory)) - 511 }},
		{"outside the guest's memory", func(_ guest, c chain) { c[0] = virtio.Descriptor{Address: 1 << 50, Length: 48, Flags: table} }},
		{"loops", func(_ guest, c chain) { c[1].Next = 0 }},
		{"past the end of its queue", func(_ guest, c chain) { c[1].Next = virtio.QueueSize }},
		{"inside another", func(_ guest, c chain) { c[0] = virtio.Descriptor{Length: 16, Flags: table} }},
		{"too short", func(_ guest, c chain) { c[0] = virtio.Descriptor{Length: 15, Flags: table} }},
		{"follows one for it to write", func(_ guest, c chain) { c[0].Flags |= virtqueue.DeviceWrites }},
		{"no room for its header or its status", func(_ guest, c chain) { c[2].Length = 0 }},
		{"no room for its header or its status", func(_ guest, c chain) { c[0].Length, c[1].Length = 8, 7 }},
	} {
		expectOnlyItIsDropped(t, c.cause, func(g guest, _ *testDisk, _ func()) {
			write := g.chain(0, protocol.TypeWrite, 1, 512)
			c.spoil(g, write)
			g.offer(0, 0, write)
		})
	}
	expectOnlyItIsDropped(t, "past the end of its queue", func(g guest, _ *testDisk, _ func()) { g.Queues[0].Offer(math.MaxUint16) })
	expectOnlyItIsDropped(t, "more requests than it has entries", func(g guest, _ *testDisk, _ func()) {
		g.send(0, protocol.TypeRead, 0)
		for range virtio.QueueSize {
			g.Queues[0].Offer(0)
		}
		_, _ = g.Call(protocol.SetVringEnable, protocol.Encode(protocol.VringState{Num: 1})) // has the ring looked at
	})
}

func TestTruncatedMemoryCostsOnlyItsConnection(t *testing.T) {
	for kind, sectors := range map[uint32][]uint64{protocol.TypeRead: {1, 2, 3}, protocol.TypeWrite: {1}} { // every way to be served
		for _, sector := range sectors {
			expectOnlyItIsDropped(t, "cut short", func(g guest, _ *testDisk, _ func()) {
				must.Pass(t, g.File.Truncate(int64(g.address(0)+dataAt)))
				g.send(0, kind, sector)
			})
		}
	}
	expectOnlyItIsDropped(t, "cut short", func(g guest, disk *testDisk, open func()) {
		g.send(0, protocol.TypeFlush, 0)
		eventually(t, "the flush stalls", func() bool { return disk.held.Load() == 1 })
		must.Pass(t, g.File.Truncate(0)) // the ring too
		open()
	})
}

func TestABadMessageCostsOnlyItsConnection(t *testing.T) {
	pipe, other, err := os.Pipe()
	must.Pass(t, err)
	defer pipe.Close()
	defer other.Close()
	eventFD := must.Get(unix.Eventfd(0, unix.EFD_CLOEXEC))
	defer unix.Close(eventFD)
	memory := int(newGuest(t, 1).File.Fd())
	table := func(r protocol.Region) []byte { return protocol.Encode(protocol.MemTable{Count: 1}, r) }
	kick := protocol.Message{Kind: protocol.SetVringKick, Body: protocol.Encode(uint64(0)), FDs: []int{eventFD}}
	noSpares := protocol.Message{Kind: protocol.SetInflightFD, Body: protocol.Encode(protocol.Inflight{Size: 4096, Queues: 1, QueueSize: 128}), FDs: []int{memory}}
	for cause, messages := range map[string][]protocol.Message{
		"not supported":          {{Kind: 999, FDs: []int{memory}}},
		"too short":              {{Kind: protocol.SetMemTable, Body: protocol.Encode(protocol.MemTable{Count: math.MaxUint32})}},
		"is not vhost-user":      {{Kind: protocol.GetFeatures, Body: make([]byte, 5000)}},
		"came with 0 files":      {{Kind: protocol.SetMemTable, Body: table(protocol.Region{Size: 4096})}},
		"must be a memfd":        {{Kind: protocol.SetMemTable, Body: table(protocol.Region{Size: 4096}), FDs: []int{int(pipe.Fd())}}},
		"no part of a file":      {{Kind: protocol.SetMemTable, Body: table(protocol.Region{Size: 4096, Offset: math.MaxUint64}), FDs: []int{memory}}},
		"1 TiB":                  {{Kind: protocol.SetMemTable, Body: table(protocol.Region{Size: 2 << 40}), FDs: []int{memory}}},
		"outside the guest's":    {{Kind: protocol.SetMemTable, Body: table(protocol.Region{Size: 4096}), FDs: []int{memory}}},
		"configuration space":    {{Kind: protocol.GetConfig, Body: protocol.Encode(protocol.ConfigRange{Offset: math.MaxUint32, Size: 2})}},
		"64 queues at most":      {{Kind: protocol.SetVringNum, Body: protocol.Encode(protocol.VringState{Index: maxQueues})}},
		"not a power of two":     {{Kind: protocol.SetVringNum, Body: protocol.Encode(protocol.VringState{Num: 100})}, kick},
		"does not fit the":       {noSpares, {Kind: protocol.SetVringNum, Body: protocol.Encode(protocol.VringState{Num: 256})}, kick},
		"not an eventfd":         {{Kind: protocol.SetVringCall, Body: protocol.Encode(uint64(0)), FDs: []int{int(other.Fd())}}},
		"one file descriptor":    {{Kind: protocol.SetVringKick, Body: protocol.Encode(uint64(protocol.NoFD))}},
		"over 32 file":           {{Kind: protocol.SetOwner, FDs: make([]int, 40)}},
		"misaligned, or too sma": {{Kind: protocol.SetInflightFD, Body: protocol.Encode(protocol.Inflight{Queues: 1, QueueSize: 8}), FDs: []int{memory}}},
	} {
		expectOnlyItIsDropped(t, cause, func(g guest, _ *testDisk, _ func()) {
			for _, m := range messages {
				must.Pass(t, m.Send(g.Conn))
			}
		})
	}
}

func TestTheDiskNeverSeesABufferChange(t *testing.T) {
	disk, open := gatedDisk(t)
	g := serve(t, device.Config{Disk: disk}).guest(1)
	g.send(1, protocol.TypeWrite, 0)
	g.send(2, protocol.TypeRead, 0)
	eventually(t, "both reach the disk", func() bool { return disk.held.Load() == 2 })
	copy(g.data(1), "later")
	clear(g.Queues[0].Bytes[:virtio.QueueSize*virtqueue.DescriptorSize])
	open()
	for range 2 {
		if n, status := g.next(0); status != protocol.StatusOK {
			t.Errorf("request %d got status %d", n, status)
		}
	}
	if got, _, _ := disk.settled(); !bytes.Equal(got[:512], make([]byte, 512)) {
		t.Errorf("the disk holds %.8q", got)
	}
}

func TestAnEventFDThatBlocksHoldsUpNeitherTheCollectorNorTheEnd(t *testing.T) {
	b := serve(t, device.Config{Disk: newDisk()})
	g, call := b.guest(1), must.Get(unix.Eventfd(0, unix.EFD_CLOEXEC))
	defer unix.Close(call)
	must.Get(unix.Write(call, protocol.Encode(uint64(math.MaxUint64-1))))
	must.Pass(t, (&protocol.Message{Kind: protocol.SetVringCall, Body: protocol.Encode(uint64(0)), FDs: []int{call}}).Send(g.Conn))
	g.expectSilence()
	runtime.GC()
	b.guest(1).expectSector(0, 1)
	g.HangUp()
	eventually(t, "the guest is gone", func() bool { return b.Clients() == 1 })
}

func TestTooManyFrontEndsAreRefused(t *testing.T) {
	b := serve(t, device.Config{Disk: newDisk()})
	first := b.guest(1)
	for range maxFrontEnds - 1 {
		b.guest(1)
	}
	if newGuest(t, 1).Connect(t.Context(), b.path) == nil {
		t.Fatal("a front end past the limit was served")
	}
	first.HangUp()
	first.connect(b).expectSector(0, 1)
}

// FuzzMessages sends a started back end any messages. Each is its kind, a choice of descriptors, its length and its body.
func FuzzMessages(f *testing.F) {
	for kind := range byte(protocol.SetInflightFD + 1) {
		for fds := range byte(3) {
			f.Add(append([]byte{kind, fds, 40}, protocol.Encode(uint64(fds&1), uint64(0), uint64(4096), uint64(8), uint64(0))...))
		}
	}
	b := serve(f, device.Config{Disk: newDisk()})
	f.Fuzz(func(t *testing.T, input []byte) {
		g, eventFD := newGuest(t, 2).connect(b), must.Get(unix.Eventfd(0, unix.EFD_CLOEXEC))
		defer unix.Close(eventFD)
		g.send(0, protocol.TypeRead, 3)
		memory := int(g.File.Fd())
		for len(input) >= 3 {
			body := input[3:min(3+int(input[2]), len(input))]
			fds := [][]int{nil, {memory}, {eventFD}, {memory, memory}}[input[1]%4]
			_ = (&protocol.Message{Kind: protocol.Kind(input[0]), Flags: uint32(input[1] >> 2), Body: body, FDs: fds}).Send(g.Conn)
			input = input[3+len(body):]
		}
		_, _ = g.Conn.Write(input)
		expectEnd(t, g.Conn)
	})
}

// FuzzRequests has a guest fill its descriptors, its requests and its ring with anything.
func FuzzRequests(f *testing.F) {
	seed := newGuest(f, 1)
	for kind := range uint32(protocol.TypeWriteZeroes + 1) {
		f.Add(protocol.Encode(seed.chain(0, kind, 1, 512)), bytes.Clone(seed.slot(0)[:32]), []byte{0, 0})
	}
	f.Add(protocol.Encode(virtio.Descriptor{Address: 16, Length: 48, Flags: virtqueue.IsTable}, seed.chain(0, 0, 0, 16)), []byte{11}, []byte{0, 1})
	b := serve(f, device.Config{Disk: newDisk()})
	f.Fuzz(func(t *testing.T, descriptors, request, heads []byte) {
		g := newGuest(t, 1)
		copy(g.Queues[0].Bytes, descriptors)
		copy(g.slot(0), request)
		copy(g.data(0), request[len(request)/2:])
		for _, head := range heads {
			g.Queues[0].Offer(uint16(head))
		}
		if g.Connect(t.Context(), b.path) == nil {
			_, _ = g.Call(protocol.GetFeatures, nil)
			_, _ = g.Call(protocol.GetVringBase, protocol.Encode(protocol.VringState{}))
		}
		expectEnd(t, g.Conn)
	})
}

func expectEnd(t *testing.T, conn *net.UnixConn) {
	_ = conn.CloseWrite()
	must.Pass(t, conn.SetDeadline(time.Now().Add(timeout)))
	if _, err := io.Copy(io.Discard, conn); err != nil && !device.IsDeparture(err) {
		t.Fatal(err)
	}
}
