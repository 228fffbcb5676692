// Hashing measures the least work that gives a file its digest: reading and hashing all of it, and compressing and naming the new part,
// on all cores. It looks nothing up, and sends nothing. journal/bootable-then-safe.md has its figures.
//
//	hashing [-new PERCENT] FILE
package main

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

const (
	pieceBytes = 64 << 10
	readBytes  = 2 * pieceBytes
	turnBytes  = 4 << 20 // A core takes this much of the file at a time.
)

var (
	newPercent = flag.Float64("new", 4, "how much of the data is compressed")
	zeros      [pieceBytes]byte
)

func main() {
	flag.Parse()
	file, err := os.Open(flag.Arg(0))
	if err != nil {
		log.Fatal(err)
	}
	began := time.Now()
	var next, storedBytes atomic.Int64
	var cores sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		cores.Go(func() { storedBytes.Add(work(file, &next)) })
	}
	cores.Wait()
	fmt.Printf("%.2f s, %d MB stored\n", time.Since(began).Seconds(), storedBytes.Load()/1e6)
}

// work takes turns of the file until its end.
func work(file *os.File, next *atomic.Int64) (storedBytes int64) {
	buf, stored := make([]byte, readBytes), make([]byte, readBytes)
	for {
		end := next.Add(turnBytes)
		for offset := end - turnBytes; offset < end; offset += readBytes {
			n, err := file.ReadAt(buf, offset)
			for plain := range slices.Chunk(buf[:n], pieceBytes) {
				storedBytes += int64(digest(plain, stored))
			}
			if errors.Is(err, io.EOF) {
				return storedBytes
			} else if err != nil {
				log.Fatal(err)
			}
		}
	}
}

// digest returns the size of a piece's stored form, or 0 if the piece counts as old.
func digest(plain, stored []byte) int {
	if bytes.Equal(plain, zeros[:len(plain)]) {
		return 0
	}
	for block := range slices.Chunk(plain, piece.BlockSize) {
		xxh3.Hash(block)
	}
	store.Describe(plain)
	if rand.Float64()*100 >= *newPercent {
		return 0
	}
	stored = piece.Libzstd.Encode(stored, plain)
	piece.Sum(stored)
	return len(stored)
}
