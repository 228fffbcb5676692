package publish

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"swarmboot/internal/image/piece"
)

// rawFile is a file or block device taken byte for byte.
type rawFile struct {
	file   io.ReaderAt
	holes  *os.File // the same file with a position of its own, which asking for holes moves; nil if nothing can be asked
	name   string
	start  int64 // of the image, in the file
	size   int64
	device bool
}

// reopen opens a file again, with a position of its own.
func reopen(file *os.File, flags int) (*os.File, error) {
	return os.OpenFile(fmt.Sprint("/proc/self/fd/", file.Fd()), os.O_RDONLY|flags, 0)
}

func (r *rawFile) Name() string { return r.name }

func (r *rawFile) read(p []byte, off int64) error {
	_, err := r.file.ReadAt(p, r.start+off)
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%s is truncated: it ends before offset %d", r.Name(), off+int64(len(p)))
	}
	return err
}

func (r *rawFile) nextData(off int64) int64 {
	next, err := r.holes.Seek(r.start+off, unix.SEEK_DATA)
	switch {
	case errors.Is(err, unix.ENXIO):
		return r.size
	case err != nil: // also if holes is nil
		return off
	}
	return next - r.start
}

func (r *rawFile) hash(ctx context.Context, sum *piece.Name) error {
	hash, buf := sha256.New(), make([]byte, 256<<10)
	for off := int64(0); off < r.size; off += int64(len(buf)) {
		buf = buf[:min(int64(len(buf)), r.size-off)]
		if err := errors.Join(ctx.Err(), r.read(buf, off)); err != nil {
			return err
		}
		hash.Write(buf)
	}
	hash.Sum(sum[:0])
	return nil
}
