package publish

import (
	"bufio"
	"compress/bzip2"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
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
	t.size, t.nonZero = t.size+int64(len(p)), t.nonZero || !isZero(p)
	return len(p), nil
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
	return io.NopCloser(readerFunc(func(p []byte) (int, error) {
		n, err := member.Read(p)
		if err == nil || failed(err) {
			return n, err
		}
		if next, _ := source.Peek(len(gzipMagic)); len(next) > 0 && strings.HasPrefix(gzipMagic, string(next)) {
			err := member.Reset(source)
			member.Multistream(false)
			return n, err
		}
		if _, err := io.Copy(after, source); err != nil {
			return n, err
		}
		return n, io.EOF
	})), nil
}

func openZstd(_ context.Context, packed io.Reader, _ *trailer) (io.ReadCloser, error) {
	// The window is kept twice over, which saves moving it all the time.
	decoder, err := zstd.NewReader(packed, zstd.WithDecoderMaxWindow(maxWindow), zstd.WithDecoderLowmem(false))
	if err != nil {
		return nil, err
	}
	return decoder.IOReadCloser(), nil
}

func openBzip2(_ context.Context, packed io.Reader, _ *trailer) (io.ReadCloser, error) {
	return io.NopCloser(bzip2.NewReader(packed)), nil
}

// packedTarExtensions stand for .tar and a packer's extension together.
var packedTarExtensions = strings.Fields(".tgz .txz .tzst .tbz .tbz2 .box")

// unpackLayer returns the file inside a packed one.
func (in *input) unpackLayer(ctx context.Context, l *layer, k *kind) (*layer, error) {
	after := new(trailer)
	unpacked, err := in.unpack(ctx, k, in.growth.count(l.reader()), after)
	if err != nil {
		return nil, in.readError(err)
	}
	inner := &layer{name: "the unpacked " + l.name, fileName: l.fileName, stream: unpacked, piped: l.piped, promise: l.promise,
		trailers: append(l.trailers, after), encodings: slices.DeleteFunc(slices.Clone(l.encodings), func(e string) bool { return e == k.encoding })}
	extension := extensionOf(l.fileName)
	named := l.namedAs(k)
	if named {
		inner.fileName = l.fileName[:len(l.fileName)-len(extension)]
		if slices.Contains(packedTarExtensions, extension) {
			inner.fileName += ".tar"
		}
	}
	if l.encodedAs(k) { // The checksum may be that of the file that a browser would save.
		inner.stream = in.pin(ctx, unpacked, in.config.checksum())
		if named {
			inner.repacked = k
		}
	}
	in.judgeTrailer(l, k, after)
	return inner, nil
}

// judgeTrailer refuses in the end a layer that may be a raw disk, at whose start a guest wrote a packed file or an archive.
func (in *input) judgeTrailer(l *layer, k *kind, after *trailer) {
	in.require(func() error {
		if after.size > maxTrailer && !l.namedAs(k) {
			return fmt.Errorf("%s starts like %s, but has %d other bytes after that. %s", l.name, k.what, after.size, l.howToSettle(k))
		} else if after.nonZero {
			in.remark("%s has %d bytes after its packed part, which are left out", l.name, after.size)
		}
		return nil
	})
}

// unpack returns what a packed file holds, which ends cleanly only if the source does too.
func (in *input) unpack(ctx context.Context, k *kind, source io.Reader, after *trailer) (io.Reader, error) {
	// Decoders take some of their source's failures for its end, or for damage.
	var failure atomic.Pointer[error]
	packed := readAhead(ctx, io.NopCloser(readerFunc(func(buffer []byte) (int, error) {
		n, err := source.Read(buffer)
		if failed(err) {
			failure.Store(&err)
		}
		return n, err
	})))
	explain := func(err error) error {
		if cause := failure.Load(); cause != nil {
			return *cause
		}
		return k.explain(err)
	}
	decoder, err := k.decode(ctx, packed, after)
	if err != nil {
		return nil, explain(err)
	}
	return in.growth.bound(readAhead(ctx, struct {
		io.Reader
		io.Closer
	}{readerFunc(func(buffer []byte) (int, error) {
		n, err := decoder.Read(buffer)
		if err != nil {
			err = explain(err)
		}
		return n, err
	}), decoder})), nil
}

// explain words a decoder's error. It leaves io.EOF as it is.
func (k *kind) explain(err error) error {
	switch {
	case !failed(err), errors.Is(err, context.Canceled):
		return err
	case errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("it is packed as %s, which is truncated; %s", k.what, downloadAgain)
	case errors.Is(err, gzip.ErrHeader), errors.Is(err, zstd.ErrMagicMismatch):
		return fmt.Errorf("it is packed as %s, which is damaged or has other data after its end", k.what)
	case errors.Is(err, zstd.ErrWindowSizeExceeded), errors.Is(err, zstd.ErrDecoderSizeExceeded):
		return fmt.Errorf("it is packed as %s, which is damaged or needs a window of more than %d GiB", k.what, maxWindow>>30)
	}
	return fmt.Errorf("it is packed as %s, which cannot be unpacked: %w", k.what, err)
}
