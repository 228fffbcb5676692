package vhostuser

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/disk/vhostuser/protocol"
	"swarmboot/internal/disk/vhostuser/virtqueue"
	"swarmboot/internal/lab/virtio"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	diskSize = 8 << 20
	timeout  = 20 * time.Second
)

var image = func() []byte {
	b := make([]byte, diskSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

// testDisk lends the first of every three sectors, has the second at hand, and must wait for the third.
// Reads and writes at offset 0, and flushes, wait for its gate too.
type testDisk struct {
	device.Disk // has no Extents
	gate        chan struct{}
	held        atomic.Int32 // how many have come to the gate
	failure     error

	mu      sync.Mutex
	bytes   []byte
	writes  []int64 // their offsets
	flushes int
}

func newDisk() *testDisk { return &testDisk{bytes: bytes.Clone(image)} }

func gatedDisk(t *testing.T) (d *testDisk, open func()) {
	d = newDisk()
	d.gate = make(chan struct{})
	open = sync.OnceFunc(func() { close(d.gate) })
	context.AfterFunc(t.Context(), open)
	return d, open
}

func (d *testDisk) do(ctx context.Context, off int64, work func()) error {
	d.mu.Lock()
	gate := d.gate
	d.mu.Unlock()
	if off == 0 && gate != nil {
		d.held.Add(1)
		select {
		case <-gate:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	work()
	return d.failure
}

func (d *testDisk) Size() int64 { return diskSize }

func (d *testDisk) Lend(off, length int64, use func([][]byte, bool)) bool {
	return off/512%3 == 1 && d.do(context.Background(), off, func() {
		use([][]byte{d.bytes[off:][:length/3], nil, d.bytes[off:][length/3 : length]}, false)
	}) == nil
}

func (d *testDisk) TryReadAt(p []byte, off int64) bool {
	return off/512%3 == 2 && d.ReadAt(context.Background(), p, off) == nil
}

func (d *testDisk) ReadAt(ctx context.Context, p []byte, off int64) error {
	return d.do(ctx, off, func() { copy(p, d.bytes[off:][:len(p)]) })
}

func (d *testDisk) WriteAt(p []byte, off int64) error {
	return d.do(context.Background(), off, func() { d.writes = append(d.writes, off); copy(d.bytes[off:][:len(p)], p) })
}

func (d *testDisk) Zero(off, length int64) error { return d.WriteAt(make([]byte, length), off) }
func (d *testDisk) Flush() error                 { return d.do(context.Background(), 0, func() { d.flushes++ }) }

// settled returns a copy of the disk's state.
func (d *testDisk) settled() (content []byte, writes []int64, flushes int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return bytes.Clone(d.bytes), d.writes, d.flushes
}

// backEnd is a server that can be started again on its path.
type backEnd struct {
	*device.Server
	*device.Device
	t    testing.TB
	path string

	mu  sync.Mutex
	log strings.Builder
}

func serve(t testing.TB, config device.Config) *backEnd {
	dir := must.Get(os.MkdirTemp("", "vhost")) // t.TempDir can be too long for a socket's address
	t.Cleanup(func() { os.RemoveAll(dir) })
	b := &backEnd{t: t, path: filepath.Join(dir, "socket")}
	config.Name, config.Log = "vm", slog.New(slog.NewTextHandler(b, nil))
	b.Device = device.New(config)
	b.start()
	t.Cleanup(func() { must.Pass(t, b.Close()) })
	return b
}

func (b *backEnd) start() { b.Server = Serve(must.Get(net.Listen("unix", b.path)), b.Device) }

func (b *backEnd) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.log.Write(p)
}

func (b *backEnd) logged() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.log.String()
}

func (b *backEnd) dial() *virtio.Client {
	c := must.Get(virtio.Dial(b.t.Context(), b.path))
	b.t.Cleanup(func() { c.Close() })
	return c
}

var eventually = poll.Wait{Limit: timeout, Every: time.Millisecond}.Until

// guest builds requests by hand. Request n has the descriptors from 4n on, and a slot of memory.
type guest struct {
	*virtio.Machine
	t testing.TB
}

const (
	slotSize = 8192
	dataAt   = 4096
	statusAt = 16
	unset    = 0xff
)

func newGuest(t testing.TB, queues int) guest {
	g := guest{must.Get(virtio.NewMachine(queues, 32*slotSize)), t}
	t.Cleanup(func() { g.Close() })
	return g
}

func (b *backEnd) guest(queues int) guest { return newGuest(b.t, queues).connect(b) }

func (g guest) connect(b *backEnd) guest {
	g.t.Helper()
	must.Pass(g.t, g.Connect(g.t.Context(), b.path))
	return g
}

func (g guest) address(n int) uint64 { return g.Free() + uint64(n)*slotSize }
func (g guest) slot(n int) []byte    { return g.Memory[g.address(n):][:slotSize] }
func (g guest) data(n int) []byte    { return g.slot(n)[dataAt:] }

// chain lays out a request, and returns its descriptors.
func (g guest) chain(n int, kind uint32, sector uint64, length uint32) []virtio.Descriptor {
	copy(g.slot(n), protocol.Encode(uint64(kind), sector, byte(unset)))
	data := virtio.Descriptor{Address: g.address(n) + dataAt, Length: length, Flags: virtqueue.HasNext, Next: uint16(4*n + 2)}
	if kind == protocol.TypeRead || kind == protocol.TypeGetID {
		data.Flags |= virtqueue.DeviceWrites
	}
	return []virtio.Descriptor{
		{Address: g.address(n), Length: protocol.HeaderSize, Flags: virtqueue.HasNext, Next: uint16(4*n + 1)},
		data,
		{Address: g.address(n) + statusAt, Length: 1, Flags: virtqueue.DeviceWrites},
	}
}

func (g guest) offer(queue, n int, chain []virtio.Descriptor) {
	for i, d := range chain {
		d.Put(g.Queues[queue].Bytes, 4*n+i)
	}
	g.Queues[queue].Offer(uint16(4 * n))
}

// send offers a request of one sector, or a flush, on the first queue.
func (g guest) send(n int, kind uint32, sector uint64) { g.offer(0, n, g.chain(n, kind, sector, 512)) }

// next returns the number and the status of a queue's next answer.
func (g guest) next(queue int) (n int, status byte) {
	g.t.Helper()
	g.Queues[queue].SetDeadline(time.Now().Add(timeout))
	head, _, err := g.Queues[queue].Next()
	must.Pass(g.t, err)
	return int(head / 4), g.slot(int(head / 4))[statusAt]
}

func (g guest) expect(n int, status byte) {
	g.t.Helper()
	if gotN, got := g.next(0); gotN != n || got != status {
		g.t.Fatalf("request %d was answered with %d, want request %d and %d", gotN, got, n, status)
	}
}

// expectSector reads a sector that has not been written.
func (g guest) expectSector(n int, sector uint64) {
	g.t.Helper()
	g.send(n, protocol.TypeRead, sector)
	if g.expect(n, protocol.StatusOK); !bytes.Equal(g.data(n)[:512], image[sector*512:][:512]) {
		g.t.Fatalf("sector %d is wrong", sector)
	}
}

func (g guest) expectSilence() {
	g.t.Helper()
	g.Queues[0].SetDeadline(time.Now().Add(30 * time.Millisecond)) // room for a mistake
	if head, _, err := g.Queues[0].Next(); err == nil {
		g.t.Fatalf("request %d was answered", head/4)
	}
}

func (g guest) call(kind protocol.Kind, body any, fds ...int) *protocol.Message {
	g.t.Helper()
	reply, err := g.Call(kind, protocol.Encode(body), fds...)
	must.Pass(g.t, err)
	return reply
}
