package publish

import (
	"context"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
)

// input is the image as a guest will see it: a disk, or else a stream.
type input struct {
	name   string // for messages
	origin string // for messages, if the image is inside another file
	size   int64  // -1 for a stream
	disk   disk
	stream io.Reader
	hash   hash.Hash // of the stream, if it has a checksum
	patch  *Patch    // if set, it is also the disk
	remote bool      // or packed, so that the names of backing files mean nothing here
	growth growth

	checks []func(size int64) error // to pass once everything has been read
	files  []io.Closer
	stop   context.CancelFunc // whatever reads ahead
	// stopped is the error of the context that stop ends.
	stopped func() error
}

// A disk can be read anywhere.
type disk interface {
	// read fills p from a range inside the disk. It is safe for concurrent use.
	read(p []byte, off int64) error
	// nextData returns an offset, from off to the size, before which there are only zeros.
	nextData(off int64) int64
}

func openInput(ctx context.Context, c Config) (*input, error) {
	in := &input{name: c.Path, size: -1}
	ctx, in.stop = context.WithCancel(ctx)
	in.stopped = ctx.Err
	if err := in.open(ctx, c); err != nil {
		in.close()
		return nil, err
	}
	return in, nil
}

func (in *input) open(ctx context.Context, c Config) error {
	if c.Patch != nil {
		in.openPatch(c.Patch)
		return nil
	}
	if c.Stream != nil {
		in.name = "the input"
		return in.openStream(ctx, c, c.Stream)
	}
	if strings.HasPrefix(c.Path, ociScheme) {
		return in.openRegistry(ctx, c)
	}
	if isURL(c.Path) {
		return in.openURL(ctx, c)
	}
	file := os.Stdin
	if c.Path == "-" {
		in.name = "standard input"
	} else {
		var err error
		// Opening a named pipe waits for its writer.
		file, err = interruptibly(ctx, func() (*os.File, error) { return os.Open(c.Path) })
		if err != nil {
			return hideMistypedURL(err)
		}
		in.files = append(in.files, file)
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if info.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0 {
		widenPipe(file)
		return in.openStream(ctx, c, file)
	}
	raw, err := in.openFile(file)
	if err != nil {
		return err
	}
	head, err := readHead(raw, min(headBytes, raw.size))
	if err != nil {
		return err
	}
	p, err := choosePacker(in.name, head, c.Format)
	if err != nil {
		return err
	} else if p != nil && !raw.device {
		return in.usePacked(ctx, c, p, io.NewSectionReader(raw.file, raw.start, raw.size))
	}
	return in.useFile(ctx, raw, c)
}

func (in *input) useFile(ctx context.Context, raw *rawFile, c Config) (err error) {
	in.disk, in.size, err = in.openDisk(raw, c.Format, c, 0)
	if err != nil {
		return err
	}
	if in.size == 0 || in.size > index.MaxSize {
		return fmt.Errorf("%s describes a disk of %d bytes; the limits are 1 byte and %d TiB", in.name, in.size, index.MaxSize>>40)
	}
	if err := in.checkSize(in.size, c.Size); err != nil {
		return err
	}
	if c.SHA256 != nil {
		var sum piece.Name
		hashed := make(chan error, 1)
		go func() { hashed <- raw.hash(ctx, &sum) }()
		in.checks = append([]func(int64) error{func(int64) error {
			if err := <-hashed; err != nil {
				return err
			}
			return in.checkSum(sum, *c.SHA256)
		}}, in.checks...)
	}
	return nil
}

// openFile accepts a file or a block device, from its position on. It must not change while it is published.
// That position never moves: a caller who tries again, with the same standard input, means the same bytes.
func (in *input) openFile(file *os.File) (*rawFile, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if kind := info.Mode().Type(); kind != 0 && kind != os.ModeDevice {
		return nil, fmt.Errorf("%s is not a file, a block device or a pipe", file.Name())
	}
	reader, err := in.guard(file, "")
	if err != nil {
		return nil, err
	}
	start, err := file.Seek(0, io.SeekCurrent) // standard input may have been read in part
	if err != nil {
		return nil, err
	}
	end, err := sizeOf(file, info)
	if err != nil {
		return nil, err
	}
	raw := &rawFile{file: reader, name: file.Name(), start: start, device: !info.Mode().IsRegular()}
	if !raw.device {
		if own, err := reopen(file, 0); err == nil {
			raw.holes, in.files = own, append(in.files, own)
		}
	}
	raw.size = max(0, end-start)
	return raw, nil
}

func (in *input) openBacking(path string, format Format, c Config, depth int) (disk, int64, error) {
	if format != "" && format != Raw && format != Qcow2 {
		return nil, 0, fmt.Errorf("the backing file %q is %.20q, and only raw and qcow2 can be read; %s", path, format, convert)
	}
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0) // a named pipe would wait for its writer
	if err != nil {
		return nil, 0, fmt.Errorf("a backing file of %s: %w", in.name, err)
	}
	in.files = append(in.files, file)
	raw, err := in.openFile(file)
	if err != nil {
		return nil, 0, err
	}
	return in.openDisk(raw, format, c, depth)
}

// openDisk reads a file in its declared format, or else in its evident one. depth counts the qcow2 files above it.
func (in *input) openDisk(raw *rawFile, format Format, c Config, depth int) (d disk, size int64, err error) {
	if raw.size == 0 {
		return nil, 0, fmt.Errorf("%s is empty", raw.Name())
	}
	head, err := readHead(raw, min(headBytes, raw.size))
	tail := make([]byte, min(tailBytes, raw.size))
	err = errors.Join(err, raw.read(tail, raw.size-int64(len(tail))))
	if err == nil && !isQcow2(head) {
		err = refuseForeign(raw.Name(), head, tail, raw.size, format)
	}
	if err == nil && format == "" {
		advice := "say which it is with --format raw or --format qcow2"
		if depth > 0 {
			advice = "record its format in the image above it with `qemu-img rebase -u -F`"
		}
		format, err = guessFormat(raw, head, advice)
	}
	d, size = raw, raw.size
	if err == nil && format == Qcow2 {
		d, size, err = in.openQcow2(raw, c, depth)
		if err == nil {
			head, err = readHead(d, min(headBytes, size))
		}
	}
	if err == nil && !c.AllowTruncated {
		err = refuseTruncated(raw.Name(), head, size)
	}
	return d, size, err
}

func readHead(d disk, length int64) ([]byte, error) {
	head := make([]byte, length)
	return head, d.read(head, 0)
}

func (in *input) checkSize(got, want int64) error {
	if want != 0 && got != want {
		return fmt.Errorf("%s has a disk of %d bytes, not the %d of --size", in.name, got, want)
	}
	return nil
}

func (in *input) checkSum(got, want piece.Name) error {
	if got != want {
		return fmt.Errorf("%s has SHA-256 %s, not %s", in.name, got, want)
	}
	return nil
}

// confirm makes the checks that need the whole input.
func (in *input) confirm(size int64) error {
	for _, check := range in.checks {
		if err := check(size); err != nil {
			return err
		}
	}
	return nil
}

func (in *input) close() {
	in.stop()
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
