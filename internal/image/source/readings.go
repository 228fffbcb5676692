package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"sort"
	"sync"
	"sync/atomic"

	"swarmboot/internal/platform/streams"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// sumBytes is a qcow2 image's usual cluster, so few reads need more than they ask for.
	sumBytes = 64 << 10
	// readsAtOnce keeps a disk or a network busy, since a read past the cache has no read-ahead.
	readsAtOnce = 16
)

// A reading of a file remembers a hash of each block that it has returned, and fails a later read that finds other
// bytes there. The first reading is the one that is published. If a second one, begun after its end, finds the same
// bytes, then the file held all of them at the moment between the two.
type reading struct {
	in     *Input
	watch  *watch
	raw    *rawFile
	file   *os.File
	size   int64 // of the whole file
	direct bool  // The file may be open with O_DIRECT, which needs aligned buffers.

	// data covers all that was not holes when the reading began, in order and in whole blocks.
	// The reading has taken every other block for zeros.
	data []dataRange
	seed uint64
}

type dataRange struct {
	start int64
	sums  []atomic.Uint64 // for each block; 0 until it has been read
}

func (d dataRange) end() int64 { return d.start + int64(len(d.sums))*sumBytes }

func (in *Input) beginReading(raw *rawFile, w *watch) (*reading, error) {
	r := &reading{in: in, watch: w, raw: raw, file: w.file, size: raw.start + raw.size, seed: rand.Uint64()}
	if !fileSystems[w.fileSystem].local {
		if err := r.getPastCaches(w.isDevice()); err != nil {
			return nil, err
		}
	}
	for at := raw.seekData(0); at < r.size; at = raw.seekData(at) {
		at -= at % sumBytes
		end := r.endOfData(at)
		found := dataRange{at, make([]atomic.Uint64, (end-at+sumBytes-1)/sumBytes)}
		r.data, at = append(r.data, found), found.end()
	}
	return r, nil
}

// endOfData returns the start of a block in a hole, or the file's end. It probes with growing steps, and so may pass over a short
// hole, which is then read. Asking for the next hole would have tmpfs visit every page, for a second in 30 GB, before any core can start.
func (r *reading) endOfData(at int64) int64 {
	const longestStep = 8 << 20
	for step := int64(sumBytes); at < r.size && r.raw.seekData(at) < at+sumBytes; step = min(2*step, longestStep) {
		at += step
	}
	return min(at, r.size)
}

// getPastCaches opens the file anew, which makes a network file system ask its server, and drops the cached pages of
// the file and of those behind it. Pages that somebody has mapped stay, so only direct reads are sure to miss them.
func (r *reading) getPastCaches(direct bool) error {
	for w := r.watch; w != nil; w = w.behind {
		if w.isDevice() {
			if err := flushOverlapping(w.file, w.info); err != nil {
				return err
			}
		}
	}
	flags := 0
	if direct {
		flags, r.direct = unix.O_DIRECT, true
	}
	stale := r.watch.behind
	fresh, err := reopen(r.watch.file, flags)
	if err != nil || !direct { // It fails if another user has opened standard input, or the file system has no direct reads.
		stale = r.watch
		fresh, err = reopen(r.watch.file, 0)
	}
	if err == nil {
		r.file, r.in.files = fresh, append(r.in.files, fresh)
	}
	for ; stale != nil && !stale.isLocalAndClosed(); stale = stale.behind {
		if err := unix.Fadvise(int(stale.file.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
			return fmt.Errorf("dropping the cached pages of %s: %w", stale.file.Name(), err)
		}
	}
	return nil
}

// rangeAfter returns the first range of data that ends after an offset.
func (r *reading) rangeAfter(off int64) dataRange {
	i := sort.Search(len(r.data), func(i int) bool { return r.data[i].end() > off })
	if i == len(r.data) {
		return dataRange{start: max(r.size, off+1)}
	}
	return r.data[i]
}

func (r *reading) seekData(off int64) int64 { return max(off, r.rangeAfter(off).start) }

// Go aligns a buffer of this size as O_DIRECT needs.
var chunkBuffers = sync.Pool{New: func() any { return new([streams.ChunkBytes]byte) }}

// ReadAt is safe for concurrent use.
func (r *reading) ReadAt(p []byte, off int64) (done int, _ error) {
	if !r.direct && (off|int64(len(p)))%sumBytes == 0 && off+int64(len(p)) <= r.size { // Whole blocks need no copy.
		read, err := r.readBlocks(p, off)
		return len(read), err
	}
	buffer := chunkBuffers.Get().(*[streams.ChunkBytes]byte)
	defer chunkBuffers.Put(buffer)
	for done < len(p) {
		from := off + int64(done)
		if from >= r.size {
			return done, io.EOF
		}
		skip := from % sumBytes
		blocks := (skip + int64(len(p)-done) + sumBytes - 1) / sumBytes
		chunk, err := r.readBlocks(buffer[:min(streams.ChunkBytes, blocks*sumBytes)], from-skip)
		if err != nil {
			return done, err
		}
		done += copy(p[done:], chunk[skip:])
	}
	return done, nil
}

// readBlocks fills a buffer of whole blocks, as far as the file goes, and compares each with what was read before.
func (r *reading) readBlocks(buffer []byte, at int64) ([]byte, error) {
	want, got := int(min(int64(len(buffer)), r.size-at)), 0
	for got < want { // File.ReadAt would go on after the file's end, at an offset that O_DIRECT refuses.
		n, err := unix.Pread(int(r.file.Fd()), buffer[got:], at+int64(got))
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", r.raw.name, err)
		} else if n == 0 {
			break
		}
		got += n
	}
	if got != want {
		return nil, Changed(r.raw.name)
	}
	for done := 0; done < got; done += sumBytes {
		if !r.agrees(buffer[done:min(got, done+sumBytes)], at+int64(done)) {
			return nil, Changed(r.raw.name)
		}
	}
	return buffer[:got], nil
}

func (r *reading) agrees(block []byte, at int64) bool {
	data := r.rangeAfter(at)
	if at < data.start {
		return streams.IsZero(block)
	}
	sum, known := cmp.Or(xxh3.HashSeed(block, r.seed), 1), &data.sums[(at-data.start)/sumBytes]
	return known.CompareAndSwap(0, sum) || known.Load() == sum
}

// repeat is the second reading. It skips lasting holes.
func (r *reading) repeat(ctx context.Context) error {
	readers, step := runtime.GOMAXPROCS(0), int64(cachedStep)
	if !r.watch.isLocalAndClosed() {
		readers, step = max(readers, readsAtOnce), streams.ChunkBytes
		if err := r.getPastCaches(true); err != nil {
			return err
		}
	}
	if size, err := sizeOf(r.file); err != nil || size != r.size {
		return cmp.Or(err, Changed(r.raw.name))
	}
	group, failed := errgroup.WithContext(ctx)
	chunks := make(chan int64, 64*readers)
	for range readers {
		group.Go(func() error {
			buffer := chunkBuffers.Get().(*[streams.ChunkBytes]byte)
			defer chunkBuffers.Put(buffer)
			for start := range chunks {
				for at := start; at < min(start+streams.ChunkBytes, r.size) && failed.Err() == nil; at += step {
					if _, err := r.readBlocks(buffer[:step], at); err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	for at := int64(0); at < r.size && failed.Err() == nil; at += streams.ChunkBytes {
		at = min(r.seekData(at), r.raw.seekData(at)) / sumBytes * sumBytes
		select {
		case chunks <- at:
		case <-failed.Done():
		}
	}
	close(chunks)
	return cmp.Or(group.Wait(), ctx.Err())
}

// cachedStep repays a system call, and is still in the core's own cache when it is hashed.
const cachedStep = 128 << 10
