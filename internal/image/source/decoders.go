package source

import (
	"bufio"
	"cmp"
	"compress/bzip2"
	"context"
	"errors"
	"io"
	"strings"

	"swarmboot/internal/platform/streams"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
)

const (
	gzipMagic = "\x1f\x8b"
	// maxWindow bounds what a file's header can make its decoder remember. It is the most that `zstd --long` can ask for.
	maxWindow = 2 << 30
	// maxTrailer is ample for a signature, metadata or padding.
	maxTrailer = 512 << 10
)

// A decoder returns what a packed file holds. It reads the file to its end, and notes any trailer there.
type decoder func(ctx context.Context, packed io.Reader, after *trailer) (io.ReadCloser, error)

// A trailer is what follows the end of a packed file or an archive: padding, or metadata as in OpenWrt's gzip files.
// Its fields are set by the time that the unpacked bytes end.
type trailer struct {
	size    int64
	nonZero bool
}

// Write counts the trailer's bytes.
func (t *trailer) Write(p []byte) (int, error) {
	t.size, t.nonZero = t.size+int64(len(p)), t.nonZero || !streams.IsZero(p)
	return len(p), nil
}

// readFrom takes the rest of a file for its trailer, and returns io.EOF if that ends cleanly.
func (t *trailer) readFrom(rest io.Reader) error {
	_, err := io.Copy(t, rest)
	return cmp.Or(err, io.EOF)
}

// mayHideData reports whether the trailer is more than padding. It may then be a member whose header is damaged.
func (t *trailer) mayHideData() bool { return t.nonZero || t.size > maxTrailer }

func openGzip(_ context.Context, packed io.Reader, after *trailer) (io.ReadCloser, error) {
	source := bufio.NewReaderSize(packed, 64<<10)
	member, err := gzip.NewReader(source)
	if err != nil {
		return nil, err
	}
	member.Multistream(false)
	return io.NopCloser(streams.ReaderFunc(func(p []byte) (int, error) {
		n, err := member.Read(p)
		if err == nil || streams.Failed(err) {
			return n, err
		}
		if next, _ := source.Peek(len(gzipMagic)); len(next) > 0 && strings.HasPrefix(gzipMagic, string(next)) {
			err := member.Reset(source)
			member.Multistream(false)
			return n, err
		}
		return n, after.readFrom(source)
	})), nil
}

func openZstd(_ context.Context, packed io.Reader, after *trailer) (io.ReadCloser, error) {
	// The window is kept twice over, which saves moving it all the time.
	decoder, err := zstd.NewReader(packed, zstd.WithDecoderMaxWindow(maxWindow), zstd.WithDecoderLowmem(false))
	if err != nil {
		return nil, err
	}
	return readCloser{upToTrailer(decoder, zstd.ErrMagicMismatch, packed, after), decoder.IOReadCloser()}, nil
}

func openBzip2(_ context.Context, packed io.Reader, after *trailer) (io.ReadCloser, error) {
	source := bufio.NewReader(packed)
	return io.NopCloser(upToTrailer(bzip2.NewReader(source), bzip2.StructuralError("bad magic value in continuation file"), source, after)), nil
}

func openLZ4(_ context.Context, packed io.Reader, after *trailer) (io.ReadCloser, error) {
	return io.NopCloser(upToTrailer(lz4.NewReader(packed), lz4.ErrInvalidFrame, packed, after)), nil
}

// upToTrailer ends a decoder's output cleanly at the error by which it says that no further member begins.
func upToTrailer(decoder io.Reader, noMember error, rest io.Reader, after *trailer) io.Reader {
	return streams.ReaderFunc(func(p []byte) (int, error) {
		n, err := decoder.Read(p)
		if errors.Is(err, noMember) {
			err = after.readFrom(rest)
		}
		return n, err
	})
}

type readCloser struct {
	io.Reader
	io.Closer
}
