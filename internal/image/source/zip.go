package source

import (
	"archive/zip"
	"bytes"
	"compress/bzip2"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/flate"

	"swarmboot/internal/platform/deflate64"
	"swarmboot/internal/platform/streams"
)

// The ways to pack a file that package zip does not know, and a file's flags.
const (
	zipDeflate64, zipBzip2, zipLZMA = 9, 12, 14
	zipEncrypted, zipMarksEnd       = 1, 2
)

// readZip checks each file's length and CRC, however it is packed.
func readZip(ctx context.Context, file *rawFile) archiveReader {
	explain := func(err error) error {
		if !streams.Failed(err) {
			return err
		}
		return fmt.Errorf("the zip archive is truncated or damaged: %w", err)
	}
	archive, err := zip.NewReader(file.section(), file.size)
	if err != nil {
		return func() (archivedFile, error) { return archivedFile{}, explain(fmt.Errorf("%w", err)) }
	}
	archive.RegisterDecompressor(zip.Deflate, flate.NewReader) // It is faster than the standard library's.
	archive.RegisterDecompressor(zipDeflate64, func(packed io.Reader) io.ReadCloser { return io.NopCloser(deflate64.NewReader(packed)) })
	archive.RegisterDecompressor(zipBzip2, func(packed io.Reader) io.ReadCloser { return io.NopCloser(bzip2.NewReader(packed)) })
	files := slices.DeleteFunc(archive.File, func(f *zip.File) bool { return f.Mode().IsDir() })
	return readInTurn(ctx, files, func(reading context.Context, entry *zip.File) (archivedFile, error) {
		var unstarted error
		archive.RegisterDecompressor(zipLZMA, func(packed io.Reader) io.ReadCloser {
			var content io.Reader
			content, unstarted = openZippedLZMA(reading, packed, entry)
			return io.NopCloser(content)
		})
		content, err := entry.Open()
		switch {
		case entry.Flags&zipEncrypted != 0 || errors.Is(err, zip.ErrAlgorithm):
			return archivedFile{}, fmt.Errorf("%s in the zip archive is encrypted, or packed by another method than deflate, Deflate64, bzip2 or LZMA: %s", printable(entry.Name), unpack)
		case err != nil:
			return archivedFile{}, explain(fmt.Errorf("%s: %w", printable(entry.Name), err))
		case unstarted != nil:
			return archivedFile{}, fmt.Errorf("%s in the zip archive cannot be unpacked: %w", printable(entry.Name), unstarted)
		case entry.Mode()&fs.ModeSymlink != 0:
			target, err := io.ReadAll(io.LimitReader(content, headBytes))
			return symbolicLink(entry.Name, string(target)), explain(err)
		}
		return archivedFile{name: entry.Name, size: entry.FileInfo().Size(), content: streams.ReaderFunc(func(p []byte) (int, error) {
			n, err := content.Read(p)
			return n, explain(err)
		})}, nil
	})
}

// These are xz's limits for an lzma file.
const maxLiteralBits, maxUnmarkedLZMA = 4, 256 << 30

// usualDictionary rounds a size up to two significant bits, since xz takes any other for another kind of file. The output is the same.
func usualDictionary(size uint32) uint32 {
	step := uint64(1) << max(0, bits.Len32(size)-2)
	return uint32(min((uint64(size)+step-1)/step*step, math.MaxUint32))
}

// openZippedLZMA gives xz the header of an lzma file in place of zip's, which has a version, the settings' length and the settings.
// The program ends with ctx.
func openZippedLZMA(ctx context.Context, packed io.Reader, entry *zip.File) (io.Reader, error) {
	header := make([]byte, 9)
	if _, err := io.ReadFull(packed, header); err != nil || !has(header, 2, "\x05\x00") {
		return nil, errors.New("its header is truncated or damaged")
	}
	size := entry.UncompressedSize64
	if entry.Flags&zipMarksEnd != 0 {
		size = math.MaxUint64
	}
	if literalBits := header[4]%9 + header[4]/9%5; literalBits > maxLiteralBits || size > maxUnmarkedLZMA && size != math.MaxUint64 {
		return nil, errors.New("xz cannot read LZMA with its settings, so " + unpack)
	}
	binary.LittleEndian.PutUint32(header[5:], usualDictionary(binary.LittleEndian.Uint32(header[5:])))
	xz, err := runXZ(ctx, "lzma", func(program io.Writer) error {
		_, err := io.Copy(program, io.MultiReader(bytes.NewReader(binary.LittleEndian.AppendUint64(header[4:], size)), packed))
		return err
	})
	if err != nil {
		return nil, err
	}
	return streams.ReadAhead(ctx, xz), nil
}
