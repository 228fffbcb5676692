package source

import (
	"context"
	"fmt"
	"hash"
	"io"
	"os"
	"sync"

	"swarmboot/internal/platform/streams"
)

// Input is the image as a guest will see it: a disk, or else a stream.
type Input struct {
	config   Options
	Name     string // of the source, for messages
	Size     int64  // -1 for a stream
	Disk     disk
	Stream   io.Reader
	streamed int64 // read from the stream so far
	hasBase  bool  // the disk lies on the image of Options.OpenBase
	growth   growth

	takesNoChecksum bool // so no error advises one

	checks       []func(size int64) error // for prove
	streamHashes []hash.Hash              // of a source that arrives in order and has a checksum
	checkStream  func() error             // compares them with it, once the source has ended; nil if there are none
	remarks      []string                 // for the user, once the image is proven

	files      []io.Closer
	background sync.WaitGroup     // reads the files until stop
	stop       context.CancelFunc // whatever reads ahead
}

// Disk is one that can be read anywhere.
type disk interface {
	// Read fills p from a range inside the disk. It is safe for concurrent use.
	Read(p []byte, off int64) error
	// NextData returns an offset, from off to the size, before which there are only zeros.
	NextData(off int64) int64
}

// Open opens the source in c.Path. The caller reads it, and must call Prove before it relies on the bytes.
func Open(ctx context.Context, c Options) (*Input, error) {
	return open(ctx, c, (*Input).openSource)
}

// OpenStream is Open for bytes that take the place of c.Path. Unlike a pipe, their reader must fail if they are cut short.
func OpenStream(ctx context.Context, c Options, from io.Reader) (*Input, error) {
	return open(ctx, c, func(in *Input, ctx context.Context) (*layer, error) {
		in.Name = "the input"
		return &layer{name: in.Name, stream: in.pin(ctx, from, c.checksum())}, nil
	})
}

// Of takes a disk as it is. Its whole proof is confirm.
func Of(name string, d disk, size int64, confirm func() error) *Input {
	in := &Input{Name: name, Size: size, Disk: d, stop: func() {}}
	in.require(confirm)
	return in
}

func open(ctx context.Context, c Options, outermost func(*Input, context.Context) (*layer, error)) (*Input, error) {
	in := &Input{config: c, Name: c.Path, Size: -1}
	ctx, in.stop = context.WithCancel(ctx)
	in.growth.vouchedFor = c.checksum() != nil || c.Size != 0
	source, err := outermost(in, ctx)
	if err == nil {
		err = in.unwrap(ctx, source)
	}
	if err == nil && c.OpenBase != nil && !in.hasBase {
		err = fmt.Errorf("--base is for a qcow2 image with a backing file, and %s is not one", in.Name)
	}
	if err != nil {
		in.Close()
		return nil, err
	}
	return in, nil
}

// Rereadable reports whether reading a part of the disk again costs only a copy.
func (in *Input) Rereadable() bool {
	switch in.Disk.(type) {
	case *rawFile, *mappedDisk:
		return true
	}
	return false
}

// openSource returns the bytes that the user has named, and sees to their proof.
func (in *Input) openSource(ctx context.Context) (*layer, error) {
	c := &in.config
	if isURL(c.Path) {
		return in.openAddress(ctx)
	}
	file := os.Stdin
	if c.Path == "-" {
		in.Name = "standard input"
	} else {
		var err error
		// Opening a named pipe waits for its writer.
		file, err = streams.Interruptibly(ctx, func() (*os.File, error) { return os.Open(c.Path) })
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
		return &layer{name: in.Name, fileName: c.Path, stream: in.pin(ctx, file, c.checksum()), piped: true}, nil
	}
	raw, err := in.provenFile(ctx, file, c.checksum())
	return &layer{name: in.Name, fileName: c.Path, file: raw, local: true}, err
}

func readHead(d disk, length int64) ([]byte, error) {
	head := make([]byte, length)
	return head, d.Read(head, 0)
}

func (in *Input) checkSize(got int64) error {
	if want := in.config.Size; want != 0 && got != want {
		return fmt.Errorf("%s has a disk of %d bytes, not the %d of --size", in.Name, got, want)
	}
	return nil
}

// Remark has a line told to the user once the image is proven.
func (in *Input) Remark(format string, args ...any) {
	in.remarks = append(in.remarks, fmt.Sprintf(format, args...))
}

// tell passes a line on to the user at once.
func (in *Input) tell(line string) {
	if in.config.Remark != nil {
		in.config.Remark(line)
	}
}

// Close stops all reading, and closes the files.
func (in *Input) Close() {
	in.stop()
	in.background.Wait()
	for _, file := range in.files {
		file.Close()
	}
}

// Reader is an image file as a guest would see it.
type Reader struct {
	*io.SectionReader
	in *Input
}

// OpenDisk opens the file in c.Path, and refuses what Open refuses.
func OpenDisk(ctx context.Context, c Options) (*Reader, error) {
	in, err := Open(ctx, c)
	if err != nil {
		return nil, err
	} else if in.Disk == nil {
		in.Close()
		return nil, fmt.Errorf("%s is not a file", in.Name)
	}
	return &Reader{io.NewSectionReader(in, 0, in.Size), in}, nil
}

// Close closes the image's files.
func (d *Reader) Close() { d.in.Close() }

// ReadAt reads a range inside the disk.
func (in *Input) ReadAt(p []byte, off int64) (int, error) {
	if err := in.Disk.Read(p, off); err != nil {
		return 0, err
	}
	return len(p), nil
}
