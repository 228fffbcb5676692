package overlay

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

// The benchmarks use the file system of $TMPDIR.

const benchSize = 4 << 30

func benchDisk(b *testing.B, path string) *Disk {
	must.Pass(b, Create(vfs.OS, path))
	d, err := Open(vfs.OS, path, image, Options{Size: benchSize})
	must.Pass(b, err)
	return d
}

func BenchmarkCreateAndOpen(b *testing.B) {
	for b.Loop() {
		must.Pass(b, benchDisk(b, filepath.Join(b.TempDir(), "vm")).Close())
	}
}

func BenchmarkTryRead(b *testing.B) {
	d, p := benchDisk(b, b.TempDir()), noise(1, 4096)
	defer d.Close()
	for i := range int64(1450) {
		must.Pass(b, d.WriteAt(p, (i+1)<<20))
	}
	for name, off := range map[string]int64{"unwritten": 0, "written": 1 << 20} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if !d.TryReadAt(p, off) {
					b.Fatal("the read would wait")
				}
			}
		})
	}
}

var floodGB = flag.Int64("flood", 2, "gigabytes that BenchmarkFlood writes")

// BenchmarkFlood is a guest that writes flat out and never flushes. Run it with -benchtime 1x.
// It reports the slowest write, and the
// most heap and descriptors. "overwrite" stays within a tenth of what it writes; the others never overwrite.
func BenchmarkFlood(b *testing.B) {
	total := *floodGB * 1e9
	const scattering = 2654435761 // a prime, so that it visits every block once
	for _, w := range []struct {
		name                 string
		size, blocks, stride int64
	}{
		{"sequential", 128 << 10, total / (128 << 10), 1},
		{"scattered", 4 << 10, 2 * total / (4 << 10), scattering},
		{"sectors", 512, 2 * total / 512, scattering},
		{"overwrite", 4 << 10, total / 10 / (4 << 10), 0},
	} {
		b.Run(w.name, func(b *testing.B) {
			path, p := b.TempDir(), noise(1, w.size)
			must.Pass(b, Create(vfs.OS, path))
			d, err := Open(vfs.OS, path, image, Options{Size: w.blocks * w.size})
			must.Pass(b, err)
			var slowest time.Duration
			var heap, descriptors, usage int64
			b.SetBytes(total)
			for i := range total / w.size {
				block, began := i*w.stride%w.blocks, time.Now()
				if w.stride == 0 {
					block = rand.Int64N(w.blocks)
				}
				must.Pass(b, d.WriteAt(p, block*w.size))
				if slowest = max(slowest, time.Since(began)); i%(total/w.size/200) == 0 {
					var memory runtime.MemStats
					runtime.ReadMemStats(&memory)
					open, _ := os.ReadDir("/proc/self/fd")
					heap, descriptors = max(heap, int64(memory.HeapInuse)), max(descriptors, int64(len(open)))
					usage = max(usage, d.Usage())
				}
			}
			must.Pass(b, d.Close())
			b.StopTimer()
			began := time.Now()
			d, err = Open(vfs.OS, path, image, Options{Size: w.blocks * w.size})
			must.Pass(b, err)
			b.ReportMetric(time.Since(began).Seconds(), "reopen-s")
			b.ReportMetric(slowest.Seconds(), "slowest-s")
			b.ReportMetric(float64(heap)/1e6, "heap-MB")
			b.ReportMetric(float64(usage)/1e9, "disk-GB")
			b.ReportMetric(float64(descriptors), "descriptors")
			must.Pass(b, d.Close())
		})
	}
}

// BenchmarkReopen opens an overlay that has taken 3 GiB of scattered writes.
func BenchmarkReopen(b *testing.B) {
	for _, size := range []int64{4 << 10, 128 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			path, p := b.TempDir(), noise(1, size)
			d := benchDisk(b, path)
			for range 3 << 30 / size {
				must.Pass(b, d.WriteAt(p, rand.Int64N(benchSize/size)*size))
			}
			must.Pass(b, d.Close())
			for b.Loop() {
				d, err := Open(vfs.OS, path, image, Options{Size: benchSize})
				must.Pass(b, err)
				must.Pass(b, d.Close())
			}
		})
	}
}
