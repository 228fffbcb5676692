package nbd

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/platform/network"
	"swarmboot/test/must"

	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// memoryDisk is a Disk whose operations a test can stall or fail.
type memoryDisk struct {
	mu      sync.RWMutex
	bytes   []byte
	flushes atomic.Int32
	cold    func(off int64) bool                                    // where TryReadAt declines; may be nil
	before  func(ctx context.Context, command int, off int64) error // may be nil
}

func randomBytes(seed byte, size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(b)
	return b
}

func newMemoryDisk(size int) *memoryDisk { return &memoryDisk{bytes: randomBytes(0, size)} }

func (d *memoryDisk) do(ctx context.Context, command int, off int64, lock sync.Locker, work func()) error {
	if d.before != nil {
		if err := d.before(ctx, command, off); err != nil {
			return err
		}
	}
	lock.Lock()
	defer lock.Unlock()
	work()
	return nil
}

func (d *memoryDisk) Size() int64 { return int64(len(d.bytes)) }

func (d *memoryDisk) TryReadAt(p []byte, off int64) bool {
	if d.cold != nil && d.cold(off) {
		clear(p) // a real disk may have filled part of it
		return false
	}
	d.mu.RLock()
	defer d.mu.RUnlock()
	copy(p, d.bytes[off:][:len(p)])
	return true
}

func (d *memoryDisk) ReadAt(ctx context.Context, p []byte, off int64) error {
	return d.do(ctx, cmdRead, off, d.mu.RLocker(), func() { copy(p, d.bytes[off:][:len(p)]) })
}

func (d *memoryDisk) WriteAt(p []byte, off int64) error {
	return d.do(context.Background(), cmdWrite, off, &d.mu, func() { copy(d.bytes[off:][:len(p)], p) })
}

func (d *memoryDisk) Zero(off, length int64) error {
	return d.do(context.Background(), cmdZero, off, &d.mu, func() { clear(d.bytes[off:][:length]) })
}

func (d *memoryDisk) Flush() error {
	return d.do(context.Background(), cmdFlush, 0, &d.mu, func() { d.flushes.Add(1) })
}

// Extents yields one run for each 512-byte sector, so the server has to join them.
func (d *memoryDisk) Extents(ctx context.Context, off, length int64, yield func(int64, bool) bool) error {
	return d.do(ctx, cmdBlockStatus, off, d.mu.RLocker(), func() {
		for end := off + length; off < end; {
			run := d.bytes[off:min(end, off/512*512+512)]
			if !yield(int64(len(run)), bytes.Count(run, []byte{0}) == len(run)) {
				return
			}
			off += int64(len(run))
		}
	})
}

func (d *memoryDisk) snapshot() []byte {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return bytes.Clone(d.bytes)
}

// fixture is a server that exports "vm".
type fixture struct {
	*device.Server
	*device.Device
	socket, uri string
	log         bytes.Buffer
}

func serve(t testing.TB, e device.Config) *fixture {
	t.Helper()
	dir, err := os.MkdirTemp("", "nbd") // t.TempDir can be too long for a socket's address
	must.Pass(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	f := &fixture{socket: filepath.Join(dir, "a b+c&d.sock")}
	f.uri = URI("vm", f.socket)
	l, err := network.Listen("unix", f.socket)
	must.Pass(t, err)
	e.Name, e.Log = "vm", slog.New(slog.NewTextHandler(&f.log, nil))
	f.Device = device.New(e)
	f.Server = Serve(l, f.Device)
	t.Cleanup(func() { must.Pass(t, f.Close()) })
	return f
}

func dial(t testing.TB, uri string) *Client {
	t.Helper()
	c, err := Dial(t.Context(), uri)
	must.Pass(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}
