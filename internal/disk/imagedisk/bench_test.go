package imagedisk

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/disk/resident"
	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/lab/trace"
	"swarmboot/internal/lab/workload"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/swarm/cache"
	"swarmboot/test/must"
)

var (
	imageFlag  = flag.String("image", "gen:4GiB", "the image that benchmarks read")
	tracesFlag = flag.String("traces", "", "a folder of recorded boots that fit the image; their think times are divided by 24")
)

// host has every piece in a real cache.
type host struct {
	dir   string // of the cache
	cache *cache.Cache
	index *index.Index
	work  *workload.Workload
}

func (h *host) TryGet(name piece.Name, buf []byte) ([]byte, bool) { return h.cache.TryGet(name, buf) }

func (h *host) Get(_ context.Context, ref piece.Ref, _ piece.Need) ([]byte, error) {
	if stored, ok := h.cache.Get(ref.Name, nil); ok {
		return stored, nil
	}
	return nil, os.ErrNotExist
}

func newHost(b *testing.B) *host {
	spec := workload.Spec{Image: *imageFlag, Traces: *tracesFlag, Think: 1, Hosts: 1, Guests: 32, Scale: 1, Private: 0.03, Seed: 1, Depth: 1}
	if spec.Traces != "" {
		spec.Think /= 24
	}
	work, err := workload.New(spec)
	must.Pass(b, err)
	dir := b.TempDir()
	record, err := publish.Run(b.Context(), publish.Config{Stream: io.NewSectionReader(work.Source, 0, work.Source.Size()), Name: "image", Store: dir})
	must.Pass(b, err)
	pieces, err := store.Open(vfs.OS, dir)
	must.Pass(b, err)
	h := &host{dir: b.TempDir(), index: index.New(pieces, record.Digest, record.Size), work: work}
	h.cache, err = cache.Open(cache.Config{Dir: h.dir, Limit: 20 << 30})
	must.Pass(b, err)
	b.Cleanup(func() { _ = h.cache.Close() })
	entries, err := h.index.Lookup(b.Context(), piece.Need{Urgency: piece.Demand}, nil, 0, record.Size)
	must.Pass(b, err)
	for _, e := range entries {
		stored, err := pieces.Read(e.Ref.Name)
		must.Pass(b, err)
		for h.cache.Put(e.Ref.Name, stored, cache.Used); h.cache.Congested(); {
			time.Sleep(time.Millisecond)
		}
	}
	return h
}

func (h *host) read(b *testing.B, d *Disk, p []byte, off int64) {
	if !d.TryReadAt(p, off) {
		if err := d.ReadAt(b.Context(), p, off); err != nil {
			b.Error(err)
		}
	}
}

func (h *host) boot(b *testing.B, d *Disk, boot trace.Trace) {
	buf := make([]byte, 2<<20)
	var owed time.Duration
	for _, op := range boot {
		if owed += op.Think; owed > time.Millisecond {
			start := time.Now()
			time.Sleep(owed)
			owed -= time.Since(start)
		}
		if op.Kind == trace.Read {
			h.read(b, d, buf[:op.Length], op.Offset)
		}
	}
}

func cpuSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e9
}

func (h *host) boots(b *testing.B, guests int, memory int64) {
	var boots []trace.Trace
	for i := range guests {
		boots = append(boots, h.work.Trace(i))
	}
	for b.Loop() {
		set, start := resident.New(resident.Config{Max: memory}), cpuSeconds()
		var running sync.WaitGroup
		for _, boot := range boots {
			d := New(h, set, h.index, nil)
			running.Go(func() { h.boot(b, d, boot) })
		}
		running.Wait()
		b.ReportMetric(cpuSeconds()-start, "cpu-s")
		b.ReportMetric(float64(set.Stats().Decoded)/1e6, "decoded-MB")
		set.Close()
	}
}

// random reads within 700 MB, after a first pass.
func (h *host) random(b *testing.B, size int, memory int64) {
	set, p := resident.New(resident.Config{Max: memory}), make([]byte, size)
	defer set.Close()
	d := New(h, set, h.index, nil)
	read := func() { h.read(b, d, p, int64(size)*rand.Int64N(min(700e6, d.Size())/int64(size))) }
	for range 80000 {
		read()
	}
	b.SetBytes(int64(size))
	b.ReportAllocs()
	for b.Loop() {
		read()
	}
}

// fromDisk reads at random, with nothing in memory. Run it with -benchtime=2000x, so that few places are read twice.
func (h *host) fromDisk(b *testing.B, size int) {
	for _, path := range must.Get(filepath.Glob(h.dir + "/*")) {
		file := must.Get(os.Open(path))
		must.Pass(b, errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
	}
	set, p := resident.New(resident.Config{Max: 16 << 20}), make([]byte, size)
	defer set.Close()
	d, entries := New(h, set, h.index, nil), must.Get(h.index.Lookup(b.Context(), piece.Need{}, nil, 0, h.index.Size()))
	start := cpuSeconds()
	b.ReportAllocs()
	for b.Loop() {
		h.read(b, d, p, min(entries[rand.N(len(entries))].Offset, d.Size()-int64(size)))
	}
	b.ReportMetric((cpuSeconds()-start)*1e6/float64(b.N), "cpu-µs/op")
}

// BenchmarkHost boots guests, and reads at random, with every piece in the cache. TMPDIR needs 4 GB.
func BenchmarkHost(b *testing.B) {
	h := newHost(b)
	for _, size := range []int{16 << 10, 128 << 10, 256 << 10} {
		b.Run(fmt.Sprint("disk=", size), func(b *testing.B) { h.fromDisk(b, size) })
	}
	for _, memory := range []int64{64 << 20, 2 << 30} {
		for _, guests := range []int{1, 2, 4, 8, 32} {
			b.Run(fmt.Sprintf("guests=%d/MiB=%d", guests, memory>>20), func(b *testing.B) { h.boots(b, guests, memory) })
		}
		for _, size := range []int{4 << 10, 128 << 10} {
			b.Run(fmt.Sprintf("random=%d/MiB=%d", size, memory>>20), func(b *testing.B) { h.random(b, size, memory) })
		}
	}
}
