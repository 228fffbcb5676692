package source

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// rawFile is a file or block device taken byte for byte.
type rawFile struct {
	reader io.ReaderAt
	// seekData returns an offset in the whole file, from off on, before which there are only zeros.
	seekData func(off int64) int64
	// file has a position of its own. It is nil if the bytes are proven only when they come through the reader.
	file *os.File

	name    string
	start   int64 // of the image, in the file
	size    int64
	device  bool
	version version // of the whole file; empty unless the kernel sees every write to it
}

// measure takes a file or block device from its position on, and leaves that position as it is.
func (in *Input) measure(file *os.File) (*rawFile, error) {
	start, err := file.Seek(0, io.SeekCurrent) // Standard input may have been read in part.
	if err != nil {
		return nil, err
	}
	end, err := sizeOf(file)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	raw := &rawFile{reader: file, name: file.Name(), start: start, size: max(0, end-start), device: !info.Mode().IsRegular()}
	if !raw.device {
		if own, err := reopen(file, 0); err == nil {
			raw.file, in.files = own, append(in.files, own)
		}
	}
	raw.seekData = func(off int64) int64 {
		next, err := raw.file.Seek(off, unix.SEEK_DATA)
		switch {
		case errors.Is(err, unix.ENXIO):
			return math.MaxInt64
		case err != nil: // also if the file is nil
			return off
		}
		return next
	}
	return raw, nil
}

// reopen opens a file again, with a position of its own.
func reopen(file *os.File, flags int) (*os.File, error) {
	return os.OpenFile(descriptorPath(file), os.O_RDONLY|flags, 0)
}

func descriptorPath(file *os.File) string { return fmt.Sprint("/proc/self/fd/", file.Fd()) }

func (r *rawFile) Name() string { return r.name }

func (r *rawFile) section() *io.SectionReader { return io.NewSectionReader(r.reader, r.start, r.size) }

func (r *rawFile) Read(p []byte, off int64) error {
	_, err := r.reader.ReadAt(p, r.start+off)
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%s is truncated: it ends before offset %d", r.Name(), off+int64(len(p)))
	}
	return err
}

func (r *rawFile) NextData(off int64) int64 { return min(r.size, r.seekData(r.start+off)-r.start) }

// scratchFile makes a file in TMPDIR that has no name, so that none is ever left behind.
func (in *Input) scratchFile() (*os.File, error) {
	file, err := os.CreateTemp("", "swarmboot-*")
	if err != nil {
		return nil, err
	}
	in.files = append(in.files, file)
	return file, os.Remove(file.Name())
}

// measureScratch takes a whole scratch file, under the name of what it holds.
func (in *Input) measureScratch(file *os.File, name string) (*rawFile, error) {
	raw, err := in.measure(file)
	if err == nil {
		raw.name = name
	}
	return raw, err
}

func scratchError(name string, err error) error {
	if failure, ok := errors.AsType[*fs.PathError](err); ok { // Its path is of no use to anyone.
		err = failure.Err
	}
	return fmt.Errorf("saving %s in %s: %w; set TMPDIR to a folder with room for it", name, os.TempDir(), err)
}
