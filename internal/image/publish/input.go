package publish

import (
	"context"
	"fmt"
	"hash"
	"io"
	"os"
	"sync"
)

// input is the image as a guest will see it: a disk, or else a stream.
type input struct {
	config   Config
	name     string // of the source, for messages
	size     int64  // -1 for a stream
	disk     disk
	stream   io.Reader
	streamed int64      // read from the stream so far
	patch    *Patch     // if set, it is also the disk
	base     *baseImage // under the disk, if the user has named one
	delta    *delta     // if set, it says which parts of the disk are read
	growth   growth

	checks       []func(size int64) error // for prove
	streamHashes []hash.Hash              // of a source that arrives in order and has a checksum
	checkStream  func() error             // compares them with it, once the source has ended; nil if there are none
	remarks      []string                 // for the user, once the image is proven

	files      []io.Closer
	background sync.WaitGroup     // reads the files until stop
	stop       context.CancelFunc // whatever reads ahead
}

// A disk can be read anywhere.
type disk interface {
	// read fills p from a range inside the disk. It is safe for concurrent use.
	read(p []byte, off int64) error
	// nextData returns an offset, from off to the size, before which there are only zeros.
	nextData(off int64) int64
}

func openInput(ctx context.Context, c Config) (*input, error) {
	in := &input{config: c, name: c.Path, size: -1}
	ctx, in.stop = context.WithCancel(ctx)
	if c.Patch != nil {
		in.openPatch(c.Patch)
		return in, nil
	}
	in.growth.vouchedFor = c.checksum() != nil || c.Size != 0
	source, err := in.openSource(ctx)
	if err == nil {
		err = in.unwrap(ctx, source)
	}
	if err == nil && c.Base != "" && in.base == nil {
		err = fmt.Errorf("--base is for a qcow2 image with a backing file, and %s is not one", in.name)
	}
	if err != nil {
		in.close()
		return nil, err
	}
	return in, nil
}

// openSource returns the bytes that the user has named, and sees to their proof.
func (in *input) openSource(ctx context.Context) (*layer, error) {
	c := &in.config
	if c.Stream != nil {
		in.name = "the input"
		return &layer{name: in.name, stream: in.pin(ctx, c.Stream, c.checksum())}, nil
	}
	if isURL(c.Path) {
		return in.openAddress(ctx)
	}
	file := os.Stdin
	if c.Path == "-" {
		in.name = "standard input"
	} else {
		var err error
		// Opening a named pipe waits for its writer.
		file, err = interruptibly(ctx, func() (*os.File, error) { return os.Open(c.Path) })
		if err != nil {
			return nil, hideMistypedURL(err)
		}
		in.files = append(in.files, file)
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0 {
		widenPipe(file)
		return &layer{name: in.name, fileName: c.Path, stream: in.pin(ctx, file, c.checksum()), piped: true}, nil
	}
	raw, err := in.provenFile(ctx, file, c.checksum())
	return &layer{name: in.name, fileName: c.Path, file: raw, local: true}, err
}

func readHead(d disk, length int64) ([]byte, error) {
	head := make([]byte, length)
	return head, d.read(head, 0)
}

func (in *input) checkSize(got int64) error {
	if want := in.config.Size; want != 0 && got != want {
		return fmt.Errorf("%s has a disk of %d bytes, not the %d of --size", in.name, got, want)
	}
	return nil
}

func (in *input) remark(format string, args ...any) {
	in.remarks = append(in.remarks, fmt.Sprintf(format, args...))
}

// tell passes a line on to the user at once.
func (in *input) tell(line string) {
	if in.config.Remark != nil {
		in.config.Remark(line)
	}
}

func (in *input) close() {
	in.stop()
	in.background.Wait()
	for _, file := range in.files {
		file.Close()
	}
}

// Disk is an image file as a guest would see it.
type Disk struct {
	*io.SectionReader
	in *input
}

// OpenDisk opens the file in c.Path, and refuses what Run would refuse at its start.
func OpenDisk(ctx context.Context, c Config) (*Disk, error) {
	in, err := openInput(ctx, c)
	if err != nil {
		return nil, err
	} else if in.disk == nil {
		in.close()
		return nil, fmt.Errorf("%s is not a file", in.name)
	}
	return &Disk{io.NewSectionReader(in, 0, in.size), in}, nil
}

// Close closes the image's files.
func (d *Disk) Close() { d.in.close() }

// ReadAt reads a range inside the disk.
func (in *input) ReadAt(p []byte, off int64) (int, error) {
	if err := in.disk.read(p, off); err != nil {
		return 0, err
	}
	return len(p), nil
}
