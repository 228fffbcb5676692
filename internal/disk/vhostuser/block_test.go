package vhostuser

import (
	"bytes"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/disk/vhostuser/protocol"
	"swarmboot/internal/disk/vhostuser/virtqueue"
	"swarmboot/internal/lab/virtio"
	"swarmboot/test/must"
)

func TestConcurrentCallersReadWhatTheyWrote(t *testing.T) {
	const callers, share = 8, diskSize / 8
	var counted, sent atomic.Int64
	disk := newDisk()
	c := serve(t, device.Config{Disk: disk, OnRead: func(n int, _ time.Duration, _ error) { counted.Add(int64(n)) }}).dial()
	want := bytes.Clone(image)
	var all sync.WaitGroup
	for caller := range callers {
		all.Go(func() {
			random := rand.NewChaCha8([32]byte{byte(caller + 1)})
			for pick := rand.New(random); sent.Load() < 64<<20 && !t.Failed(); {
				sectors := 1 + pick.IntN(1<<pick.IntN(11))
				off := int64(caller*share + 512*pick.IntN(share/512-sectors))
				model, err := want[off:][:512*sectors], error(nil)
				switch pick.IntN(8) {
				case 0:
					_, _ = random.Read(model)
					err = c.WriteAt(model, off)
				case 1:
					clear(model)
					err = errors.Join(c.Zero(off, int64(len(model))), c.Flush())
				default:
					got := make([]byte, len(model))
					sent.Add(int64(len(got)))
					if err = c.ReadAt(got, off); !bytes.Equal(got, model) {
						t.Errorf("%d bytes at %d are wrong", len(got), off)
					}
				}
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	all.Wait()
	if got, _, _ := disk.settled(); !bytes.Equal(got, want) || c.Size() != diskSize || counted.Load() != sent.Load() {
		t.Errorf("the disk is wrong, has %d bytes, or counted %d of %d bytes read", c.Size(), counted.Load(), sent.Load())
	}
}

func TestRefusalsLeaveTheQueueUsable(t *testing.T) {
	const last, failed, unsupported = diskSize/512 - 1, protocol.StatusError, protocol.StatusUnsupported
	for _, c := range []struct {
		kind     uint32
		sector   uint64
		length   uint32
		data     []byte
		readOnly bool
		want     byte
	}{
		{kind: protocol.TypeRead, sector: last, length: 1024, want: failed},
		{kind: protocol.TypeRead, sector: 1<<55 + 1, length: 512, want: failed}, // sector 1, if it overflowed
		{kind: protocol.TypeRead, sector: math.MaxUint64, length: 512, want: failed},
		{kind: protocol.TypeRead, length: math.MaxUint32 - 511, want: failed},
		{kind: protocol.TypeRead, length: 100, want: failed},
		{kind: protocol.TypeRead, want: failed},
		{kind: protocol.TypeWrite, sector: last, length: 1024, want: failed},
		{kind: protocol.TypeWrite, length: 512, readOnly: true, want: failed},
		{kind: protocol.TypeDiscard, length: 16, data: protocol.Encode(uint64(0), uint32(1), uint32(0)), readOnly: true, want: failed},
		{kind: protocol.TypeDiscard, length: 16, data: protocol.Encode(uint64(0), uint32(1), uint32(protocol.MayUnmap)), want: unsupported},
		{kind: protocol.TypeWriteZeroes, length: 16, data: protocol.Encode(uint64(0), uint32(1), uint32(2)), want: unsupported},
		{kind: protocol.TypeWriteZeroes, length: 16, data: protocol.Encode(uint64(last), uint32(2), uint32(0)), want: failed},
		{kind: protocol.TypeWriteZeroes, length: 32, want: unsupported},
		{kind: 99, want: unsupported},
	} {
		disk := newDisk()
		g := serve(t, device.Config{Disk: disk, ReadOnly: c.readOnly}).guest(1)
		copy(g.data(0), c.data)
		g.offer(0, 0, g.chain(0, c.kind, c.sector, c.length))
		g.expect(0, c.want)
		g.expectSector(1, last)
		if _, writes, _ := disk.settled(); len(writes) > 0 || (g.Features&protocol.ReadOnly != 0) != c.readOnly {
			t.Errorf("%+v changed the disk, or had the features %#x", c, g.Features)
		}
	}
}

func TestDiscardAndSerialNumber(t *testing.T) {
	disk := newDisk()
	g := serve(t, device.Config{Disk: disk}).guest(1)
	copy(g.data(0), protocol.Encode(uint64(3), uint32(2), uint32(0)))
	g.offer(0, 0, g.chain(0, protocol.TypeDiscard, 0, protocol.RangeSize))
	g.expect(0, protocol.StatusOK)
	g.offer(0, 0, g.chain(0, protocol.TypeGetID, 0, protocol.IDSize))
	g.expect(0, protocol.StatusOK)
	want := bytes.Clone(image)
	clear(want[3*512 : 5*512])
	if got, _, _ := disk.settled(); !bytes.Equal(got, want) || string(bytes.TrimRight(g.data(0), "\x00")) != "vm" {
		t.Errorf("the discard went wrong, or the serial number is %.20q", g.data(0))
	}
}

func TestARequestMayBeCutIntoBuffersAnywhere(t *testing.T) {
	g := serve(t, device.Config{Disk: newDisk()}).guest(1)
	copy(g.slot(0), protocol.Encode(uint64(protocol.TypeRead), uint64(4)))
	at, writes := g.address(0), uint16(virtqueue.DeviceWrites)
	g.offer(0, 0, []virtio.Descriptor{
		{Address: at, Length: 9, Flags: virtqueue.HasNext, Next: 1},
		{Address: at + 9, Length: 7, Flags: virtqueue.HasNext, Next: 2},
		{Address: at + dataAt, Length: 101, Flags: writes | virtqueue.HasNext, Next: 3},
		{Address: at + dataAt + 101, Length: 411 + 1, Flags: writes},
	})
	g.data(0)[513] = unset
	if g.next(0); !bytes.Equal(g.data(0)[:514], append(bytes.Clone(image[4*512:5*512]), protocol.StatusOK, unset)) {
		t.Error("the data or the status is wrong")
	}
}

func TestADisksErrorsReachTheGuestWithNoData(t *testing.T) {
	disk := newDisk()
	disk.failure = syscall.ENOSPC
	g := serve(t, device.Config{Disk: disk}).guest(1)
	for n, kind := range []uint32{protocol.TypeRead, protocol.TypeWrite, protocol.TypeFlush} {
		g.send(n, kind, 3)
		g.expect(n, protocol.StatusError)
	}
	if !bytes.Equal(g.data(0), make([]byte, len(g.data(0)))) {
		t.Error("a failed read gave the guest bytes")
	}
}

func TestADriverThatCannotFlushGetsDurableWrites(t *testing.T) {
	for refuse, want := range map[uint64]int{0: 0, protocol.CanFlush | protocol.EventIndex: 1} {
		disk, g := newDisk(), newGuest(t, 1)
		g.Refuse = refuse
		g.connect(serve(t, device.Config{Disk: disk})).send(0, protocol.TypeWrite, 1)
		g.expect(0, protocol.StatusOK)
		if _, _, flushes := disk.settled(); flushes != want {
			t.Errorf("without the features %#x, a write brought %d flushes", refuse, flushes)
		}
	}
}

type barredPass struct{}

func (barredPass) ReadOnly() bool                { return false }
func (barredPass) MayWrite() error               { return nil }
func (barredPass) Claim() error                  { return errors.New("taken") }
func (barredPass) Follow(func() device.Presence) {}
func (barredPass) Vanish()                       {}
func (barredPass) Drop()                         {}
func (barredPass) Leave(bool)                    {}

func TestOnlyTheWriterWrites(t *testing.T) {
	disk := newDisk()
	c := serve(t, device.Config{Disk: disk, Admit: func(context.Context, net.Conn) (device.Pass, error) { return barredPass{}, nil }}).dial()
	must.Pass(t, c.ReadAt(make([]byte, 512), 0))
	write, zero := c.WriteAt(make([]byte, 512), 0), c.Zero(0, 512)
	if _, writes, _ := disk.settled(); len(writes) > 0 || !errors.As(write, new(virtio.Status)) || !errors.As(zero, new(virtio.Status)) {
		t.Errorf("write: %v; zero: %v; the disk got %v", write, zero, writes)
	}
}

// BenchmarkBurst is a guest at full speed that sends some reads, with a little work between them, and then sleeps until it has them all.
func BenchmarkBurst(b *testing.B) {
	for _, reads := range []int{1, 4, 12, 20, 32} {
		b.Run(strconv.Itoa(reads), func(b *testing.B) {
			g, call := newGuest(b, 1), must.Get(unix.Eventfd(0, unix.EFD_CLOEXEC))
			defer unix.Close(call)
			g.Refuse = protocol.EventIndex
			g.connect(serve(b, device.Config{Disk: newDisk()})).call(protocol.SetVringCall, uint64(0), call)
			for b.Loop() {
				for n := range reads {
					for began := time.Now(); time.Since(began) < 3*time.Microsecond; { //nolint:revive // the guest's work
					}
					g.offer(0, n, g.chain(n, protocol.TypeRead, 1, 4096))
				}
				for woken := false; !woken || g.slot(reads - 1)[statusAt] == unset; woken = true {
					must.Get(unix.Read(call, make([]byte, 8)))
				}
			}
		})
	}
}

func BenchmarkRead(b *testing.B) {
	for name, size := range map[string]int{"4KiB": 4 << 10, "128KiB": 128 << 10} {
		b.Run(name, func(b *testing.B) {
			c, p := serve(b, device.Config{Disk: newDisk()}).dial(), make([]byte, size)
			b.ReportAllocs()
			for b.Loop() {
				must.Pass(b, c.ReadAt(p, 512))
			}
		})
	}
}
