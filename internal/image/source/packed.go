package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"swarmboot/internal/platform/streams"

	"github.com/klauspost/compress/zstd"
)

// packedTarExtensions stand for .tar and a packer's extension together.
var packedTarExtensions = strings.Fields(".tgz .txz .tzst .tbz .tbz2")

// applianceExtensions name an archive, and stay the same however it is packed.
var applianceExtensions = strings.Fields(".box .ova")

// unpackLayer returns the file inside a packed one.
func (in *Input) unpackLayer(ctx context.Context, l *layer, k *kind) (*layer, error) {
	if l.file != nil && k.measure != nil {
		in.growth.foresee(l.file.size, func() int64 { return k.measure(ctx, l.file) })
	}
	after := new(trailer)
	unpacked, err := in.unpack(ctx, k, in.growth.count(l.reader()), after)
	if err != nil {
		return nil, in.readError(err)
	}
	inner := &layer{name: "the unpacked " + l.name, fileName: l.fileName, stream: unpacked, piped: l.piped, promise: l.promise,
		trailers: append(l.trailers, after), encodings: slices.DeleteFunc(slices.Clone(l.encodings), func(e string) bool { return e == k.encoding })}
	extension := extensionOf(l.fileName)
	named := l.namedAs(k)
	if slices.Contains(k.extensions, extension) {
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
func (in *Input) judgeTrailer(l *layer, k *kind, after *trailer) {
	in.require(func() error {
		if after.size > maxTrailer && !l.namedAs(k) {
			return fmt.Errorf("%s starts like %s, but has %d other bytes after that. %s", l.name, k.what, after.size, l.howToSettle(k))
		} else if after.nonZero {
			in.Remark("%s has %d bytes after its packed part, which are left out", l.name, after.size)
		}
		return nil
	})
}

// unpack returns what a packed file holds, which ends cleanly only if the source does too.
func (in *Input) unpack(ctx context.Context, k *kind, source io.Reader, after *trailer) (io.Reader, error) {
	// Decoders take some of their source's failures for its end, or for damage.
	var failure atomic.Pointer[error]
	packed := streams.ReadAhead(ctx, io.NopCloser(streams.ReaderFunc(func(buffer []byte) (int, error) {
		n, err := source.Read(buffer)
		if streams.Failed(err) {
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
	return in.growth.bound(streams.ReadAhead(ctx, readCloser{streams.ReaderFunc(func(buffer []byte) (int, error) {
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
	case !streams.Failed(err), errors.Is(err, context.Canceled):
		return err
	case errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("it is packed as %s, which is truncated; %s", k.what, downloadAgain)
	case errors.Is(err, zstd.ErrWindowSizeExceeded), errors.Is(err, zstd.ErrDecoderSizeExceeded):
		return fmt.Errorf("it is packed as %s, which is damaged or needs a window of more than %d GiB", k.what, maxWindow>>30)
	}
	return fmt.Errorf("it is packed as %s, which cannot be unpacked: %w", k.what, err)
}
