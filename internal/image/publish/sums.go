package publish

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
)

// sumBytes is a qcow2 image's usual cluster, so few reads need more than they ask for.
const sumBytes = 64 << 10

// sums has, by offset, a hash of each block of a file that is not all zeros. Reading may turn reserved space from a hole into data.
type sums map[int64]uint64

func sumOf(block []byte) uint64 {
	if bytes.Count(block, []byte{0}) == len(block) {
		return 0
	}
	return xxh3.Hash(block)
}

// sum reads a whole file or block device.
func (in *input) sum(file *os.File, info fs.FileInfo) (summedFile, error) {
	size, err := sizeOf(file, info)
	if err != nil {
		return summedFile{}, err
	}
	raw := &rawFile{file: file, name: file.Name(), size: size}
	if !info.Mode().IsRegular() {
		raw.file, err = in.uncached(file, info)
	} else if own, err := reopen(file, 0); err == nil {
		defer own.Close()
		raw.holes = own
	}
	all, buffer := sums{}, make([]byte, chunkBytes)
	for at := raw.nextData(0); at < size && err == nil; at = raw.nextData(at) {
		at -= at % sumBytes
		chunk := buffer[:min(chunkBytes, size-at)]
		err = errors.Join(in.stopped(), raw.read(chunk, at))
		for block := range slices.Chunk(chunk, sumBytes) {
			if sum := sumOf(block); sum != 0 {
				all[at] = sum
			}
			at += int64(len(block))
		}
	}
	return summedFile{raw.file, file.Name(), size, all}, err
}

// A summedFile fails a read that does not find what the file had at first. So a change cannot get in by being undone.
type summedFile struct {
	file io.ReaderAt
	name string
	size int64
	sums sums
}

// Go aligns a buffer of this size as O_DIRECT needs.
var sumBuffers = sync.Pool{New: func() any { return new([sumBytes]byte) }}

func (f summedFile) ReadAt(p []byte, off int64) (done int, _ error) {
	buffer := sumBuffers.Get().(*[sumBytes]byte)
	defer sumBuffers.Put(buffer)
	for done < len(p) {
		from := off + int64(done)
		if from >= f.size {
			return done, io.EOF
		}
		at := from - from%sumBytes
		block := buffer[:min(sumBytes, f.size-at)]
		if _, err := f.file.ReadAt(block, at); err != nil {
			return done, err
		}
		if sumOf(block) != f.sums[at] {
			return done, changed(f.name)
		}
		done += copy(p[done:], block[from-at:])
	}
	return done, nil
}
