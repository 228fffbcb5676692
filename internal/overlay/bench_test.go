package overlay

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"swarmboot/internal/vfs"
)

// The benchmarks use the file system of $TMPDIR.

const benchSize = 4 << 30

func benchDisk(b *testing.B, path string) *Disk {
	must(b, Create(vfs.OS, path))
	d, err := Open(vfs.OS, path, image, Options{Size: benchSize})
	must(b, err)
	return d
}

func BenchmarkCreateAndOpen(b *testing.B) {
	for b.Loop() {
		must(b, benchDisk(b, filepath.Join(b.TempDir(), "vm")).Close())
	}
}

// BenchmarkBoot makes as many writes and flushes, of as many bytes, as a real boot.
func BenchmarkBoot(b *testing.B) {
	for _, padding := range []int64{0, maxPadding} {
		b.Run(fmt.Sprint("padding=", padding), func(b *testing.B) {
			p := noise(1, 220<<10)
			for b.Loop() {
				d := benchDisk(b, b.TempDir())
				d.policy.padding = padding
				for i := range int64(1450) {
					if i%8 == 0 {
						must(b, d.WriteAt(p, i<<18))
					} else {
						must(b, d.WriteAt(p[:4096], i<<18))
					}
					if i*600%1450 < 600 {
						must(b, d.Flush())
					}
				}
				must(b, d.Close())
			}
		})
	}
}

func BenchmarkTryRead(b *testing.B) {
	d, p := benchDisk(b, b.TempDir()), noise(1, 4096)
	defer d.Close()
	for i := range int64(1450) {
		must(b, d.WriteAt(p, (i+1)<<20))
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

// BenchmarkReopen opens an overlay that has taken 3 GiB of scattered writes.
func BenchmarkReopen(b *testing.B) {
	for _, size := range []int64{4 << 10, 128 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			path, p := b.TempDir(), noise(1, size)
			d := benchDisk(b, path)
			for range 3 << 30 / size {
				must(b, d.WriteAt(p, rand.Int64N(benchSize/size)*size))
			}
			must(b, d.Close())
			for b.Loop() {
				d, err := Open(vfs.OS, path, image, Options{Size: benchSize})
				must(b, err)
				must(b, d.Close())
			}
		})
	}
}
