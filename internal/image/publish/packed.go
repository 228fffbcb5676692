package publish

import (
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

// maxUnpackingMemory bounds what a file's header can make its decoder allocate. `xz -9` needs 65 MiB, and `zstd --long` 128.
const maxUnpackingMemory = 1 << 30

// A packer is a compressed format that is unpacked on the way in.
type packer struct {
	what   string
	magics []string
	open   func(context.Context, io.Reader) (io.ReadCloser, error)
}

var packers = []*packer{
	{"a gzip file", []string{"\x1f\x8b\x08"}, func(_ context.Context, r io.Reader) (io.ReadCloser, error) { return gzip.NewReader(r) }},
	{"an xz file", []string{"\xfd7zXZ\x00"}, startXZ},
	{"a zstd file", zstdMagics(), openZstd},
}

// zstdMagics are those of a frame of data, and of the 16 kinds of skippable frame that may come before it.
func zstdMagics() []string {
	magics := []string{"\x28\xb5\x2f\xfd"}
	for kind := range byte(16) {
		magics = append(magics, string([]byte{0x50 + kind, 0x2a, 0x4d, 0x18}))
	}
	return magics
}

var packerExtensions = strings.Fields(".gz .xz .zst .zstd")

func openZstd(_ context.Context, r io.Reader) (io.ReadCloser, error) {
	// The window is kept twice over, which saves moving it all the time.
	decoder, err := zstd.NewReader(r, zstd.WithDecoderMaxWindow(maxUnpackingMemory/2), zstd.WithDecoderLowmem(false))
	if err != nil {
		return nil, err
	}
	return decoder.IOReadCloser(), nil
}

// packerOf returns nil for a file that does not start like a packed one.
func packerOf(head []byte) *packer {
	for _, p := range packers {
		if slices.ContainsFunc(p.magics, func(magic string) bool { return has(head, 0, magic) }) {
			return p
		}
	}
	return nil
}

// choosePacker returns nil for a file that is to be taken as it is. A guest can write a whole packed file on its raw
// disk, so a header alone does not outweigh --format raw, or a raw disk's name.
func choosePacker(name string, head []byte, declared Format) (*packer, error) {
	p, extension := packerOf(head), extensionOf(name)
	switch {
	case p == nil:
		return nil, nil
	case slices.Contains(packerExtensions, extension):
		if inner := extensionOf(unpackedName(name)); slices.Contains(packedExtensions, inner) {
			return nil, fmt.Errorf("%s holds a %s file, and only raw and qcow2 can be published: %s", name, inner, unpack)
		}
	case declared == Raw:
		return nil, nil
	case declared == "" && (extension == ".raw" || extension == ".img"):
		return nil, fmt.Errorf("%s starts like %s, but is named as a disk. If it is packed, end its name in .gz, .xz or .zst. "+
			"If it is a raw disk on which a guest wrote that header, give --format raw", name, p.what)
	}
	return p, nil
}

// unpackedName ends in the extension that the file inside has.
func unpackedName(name string) string {
	if slices.Contains(packerExtensions, extensionOf(name)) {
		name = name[:strings.LastIndexByte(name, '.')]
	}
	return "the unpacked " + name
}

// unpack returns what a source holds, which ends cleanly only if the source does too. With no packer, that is the source.
func (in *input) unpack(ctx context.Context, p *packer, source io.Reader) (io.Reader, error) {
	// Decoders take some of their source's failures for its end, or for damage.
	var failure atomic.Pointer[error]
	packed := readAhead(ctx, io.NopCloser(readerFunc(func(buffer []byte) (int, error) {
		n, err := source.Read(buffer)
		in.growth.packed.Add(int64(n))
		if failed(err) {
			failure.Store(&err)
		}
		return n, err
	})))
	if p == nil {
		return packed, nil
	}
	explain := func(err error) error {
		if cause := failure.Load(); cause != nil {
			return *cause
		}
		return p.explain(err)
	}
	decoder, err := p.open(ctx, packed)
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
func (p *packer) explain(err error) error {
	switch {
	case !failed(err), errors.Is(err, context.Canceled):
		return err
	case errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("it is packed as %s, which is truncated; %s", p.what, downloadAgain)
	case errors.Is(err, gzip.ErrHeader), errors.Is(err, zstd.ErrMagicMismatch):
		return fmt.Errorf("it is packed as %s, which is damaged or has other data after its end", p.what)
	case errors.Is(err, zstd.ErrWindowSizeExceeded), errors.Is(err, zstd.ErrDecoderSizeExceeded):
		return fmt.Errorf("it is packed as %s, which is damaged or needs more than %d GiB of memory", p.what, maxUnpackingMemory>>30)
	}
	return fmt.Errorf("it is packed as %s, which cannot be unpacked: %w", p.what, err)
}
