// Firstpass times the publisher's pass over unchanged data, with the file read or mapped. The first pass over a new file costs
// the kernel more than later ones, so it makes only one.
//
//	firstpass read|map FILE
package main

import (
	"fmt"
	"log"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"swarmboot/internal/image/store"
)

const pieceBytes, step, segment = 64 << 10, 128 << 10, 16 << 20

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func hash(data []byte) {
	for p := range slices.Chunk(data, pieceBytes) {
		for block := range slices.Chunk(p, 4096) {
			xxh3.Hash(block)
		}
		store.Describe(p)
	}
}

func main() {
	file := must(os.Open(os.Args[2]))
	size, began := must(file.Stat()).Size()/segment*segment, time.Now()
	var next atomic.Int64
	var cores sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		cores.Go(func() {
			buf := make([]byte, step)
			for end := next.Add(segment); end <= size; end = next.Add(segment) {
				if os.Args[1] == "map" {
					mapped := must(unix.Mmap(int(file.Fd()), end-segment, segment, unix.PROT_READ, unix.MAP_SHARED))
					must(0, unix.Madvise(mapped, unix.MADV_SEQUENTIAL))
					must(0, unix.Madvise(mapped, unix.MADV_POPULATE_READ))
					hash(mapped)
					must(0, unix.Munmap(mapped))
					continue
				}
				for at := end - segment; at < end; at += step {
					must(file.ReadAt(buf, at))
					hash(buf)
				}
			}
		})
	}
	cores.Wait()
	var used syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &used))
	fmt.Printf("%s: %.1f GB/s; CPU-s for each GB: %.3f own, %.3f kernel\n", os.Args[1], float64(size)/float64(time.Since(began)),
		float64(used.Utime.Nano())/float64(size), float64(used.Stime.Nano())/float64(size))
}
