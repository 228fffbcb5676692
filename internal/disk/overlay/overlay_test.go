package overlay

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"go.uber.org/goleak"
	"pgregory.net/rapid"

	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	dir      = "/vm"
	baseSize = 48 << 10
	diskSize = 64 << 10
)

// crowded leaves each overlay the least memory and descriptors.
var crowded = func() *Budget {
	b := NewBudget(1<<40, 1)
	b.parts.Store(1 << 30)
	return b
}()

// tiny makes a few dozen small writes go through every kind of maintenance.
var tiny = policy{segmentSize: 12 << 10, recordSize: 8 << 10, slack: 16 << 10, pageExtents: 4, budget: crowded}

type memoryBase []byte

func (b memoryBase) Size() int64 { return int64(len(b)) }

func (b memoryBase) TryReadAt(p []byte, off int64) bool {
	copy(p, b[off:off+int64(len(p))])
	return true
}

func (b memoryBase) ReadAt(_ context.Context, p []byte, off int64) error {
	b.TryReadAt(p, off)
	return nil
}

func (b memoryBase) Extents(_ context.Context, off, length int64, yield func(int64, bool) bool) error {
	yield(int64(len(b[off:off+length])), false)
	return nil
}

// noise returns bytes that are never zero.
func noise(seed uint64, n int64) []byte {
	p := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte(le.AppendUint64(make([]byte, 24), seed))).Read(p)
	for i := range p {
		p[i] |= 1
	}
	return p
}

var image = memoryBase(noise(0, baseSize))

func blankDisk() []byte { return append(bytes.Clone(image), make([]byte, diskSize-baseSize)...) }

type failer interface {
	Helper()
	Fatalf(string, ...any)
}

func created(t failer, seed uint64) *crashfs.FS {
	disk := crashfs.New(seed)
	must.Pass(t, Create(disk, dir))
	return disk
}

func opened(t failer, disk vfs.FS, p policy) *Disk {
	t.Helper()
	d, err := open(disk, dir, image, diskSize, p)
	must.Pass(t, err)
	return d
}

func contents(t failer, d *Disk) []byte {
	t.Helper()
	p := bytes.Repeat([]byte{0xee}, int(d.Size()))
	must.Pass(t, d.ReadAt(context.Background(), p, 0))
	return p
}

func expectContents(t failer, d *Disk, want []byte) {
	t.Helper()
	if !bytes.Equal(contents(t, d), want) {
		t.Fatalf("the disk holds wrong bytes")
	}
}

func TestDiskActsLikeAByteArray(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := rapid.SampledFrom([]policy{tiny, newPolicy(0), newPolicy(4 * diskSize)}).Draw(t, "policy")
		disk, model := created(t, rapid.Uint64().Draw(t, "seed")), blankDisk()
		d := opened(t, disk, p)
		defer func() { must.Pass(t, d.Close()) }()
		written := false
		pick := func() (off, end int64) {
			off = rapid.Int64Range(0, diskSize).Draw(t, "off")
			return off, rapid.Int64Range(off, diskSize).Draw(t, "end")
		}
		restart := func(after *crashfs.FS) {
			must.Pass(t, d.Close())
			disk, d = after, opened(t, after, p)
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				off, end := pick()
				copy(model[off:], noise(rapid.Uint64().Draw(t, "data"), end-off))
				must.Pass(t, d.WriteAt(model[off:end], off))
				written = written || end > off
			},
			"zero": func(t *rapid.T) {
				off, end := pick()
				clear(model[off:end])
				must.Pass(t, d.Zero(off, end-off))
				written = written || end > off
			},
			"read": func(t *rapid.T) {
				off, end := pick()
				got := noise(1, end-off)
				if !d.TryReadAt(got, off) {
					must.Pass(t, d.ReadAt(context.Background(), got, off))
				}
				if !bytes.Equal(got, model[off:end]) {
					t.Fatalf("wrong bytes")
				}
			},
			"extents": func(t *rapid.T) {
				off, end := pick()
				must.Pass(t, d.Extents(context.Background(), off, end-off, func(length int64, zero bool) bool {
					if zeros := int64(bytes.Count(model[off:off+length], []byte{0})); length == 0 || zero && zeros < length || !zero && zeros > 0 {
						t.Fatalf("%d bytes at %d hold %d zeros, but zero is %v", length, off, zeros, zero)
					}
					off += length
					return true
				}))
				if off != end {
					t.Fatalf("the runs end at %d", off)
				}
			},
			"close": func(*rapid.T) { restart(disk) },
			"kill":  func(*rapid.T) { restart(disk.Kill()) },
			"flush and lose power": func(t *rapid.T) {
				must.Pass(t, d.Flush())
				restart(disk.Crash())
			},
			"": func(t *rapid.T) {
				if expectContents(t, d, model); d.Written() != written {
					t.Fatalf("Written is %v", !written)
				}
			},
		})
	})
}

func TestRangesOutsideTheDiskAreRefused(t *testing.T) {
	d, p := opened(t, created(t, 1), tiny), make([]byte, 2)
	defer d.Close()
	for _, off := range []int64{-1, diskSize - 1, 1<<63 - 1} {
		for _, err := range []error{d.WriteAt(p, off), d.Zero(off, 2), d.ReadAt(t.Context(), p, off), d.Extents(t.Context(), off, 2, nil)} {
			if !errors.Is(err, syscall.EINVAL) || d.TryReadAt(p, off) {
				t.Errorf("offset %d: %v", off, err)
			}
		}
	}
	expectContents(t, d, blankDisk())
}
