package source

import (
	"bufio"
	"context"
	"io"
	"os"
	"os/exec"
	"strconv"

	"github.com/klauspost/compress/zstd"

	"swarmboot/internal/platform/lazy"
	"swarmboot/internal/platform/streams"
)

// A measurer returns how many bytes a packed file holds at least, without unpacking it. It leaves all damage to the decoder.
type measurer func(ctx context.Context, packed *rawFile) int64

// measureZstd adds up the blocks that state their length, as those of zeros do. See RFC 8878, 3.1.1.2.
func measureZstd(ctx context.Context, packed *rawFile) (total int64) {
	const blockHeaderBytes, checksumBytes, repeated, compressed = 3, 4, 1, 2
	source := bufio.NewReaderSize(packed.section(), streams.ChunkBytes)
	skip := func(n int) { _, _ = source.Discard(n) } // The next read meets the end too.
	for {
		var frame zstd.Header
		if start, _ := source.Peek(zstd.HeaderMaxSize); frame.Decode(start) != nil {
			return total
		}
		skip(frame.HeaderSize + int(frame.SkippableSize))
		for header, last := make([]byte, blockHeaderBytes), frame.Skippable; !last; last = header[0]&1 != 0 {
			if _, err := io.ReadFull(source, header); err != nil || ctx.Err() != nil {
				return total
			}
			kind, size := header[0]>>1&3, int(header[0])>>3|int(header[1])<<5|int(header[2])<<13
			if kind < compressed {
				total += int64(size)
			}
			if kind == repeated {
				size = 1
			}
			skip(size)
		}
		if frame.HasCheckSum {
			skip(checksumBytes)
		}
	}
}

var xzTotals = lazy.Regexp(`(?m)^totals(?:\t\d+){3}\t(\d+)`)

// measureXZ reads the indexes at the ends of the file's streams.
func measureXZ(ctx context.Context, packed *rawFile) (total int64) {
	if packed.file == nil {
		return 0
	}
	list := exec.CommandContext(ctx, "xz", "--robot", "--list", "/proc/self/fd/3")
	list.ExtraFiles = []*os.File{packed.file}
	table, _ := list.Output() // It then has no totals.
	if fields := xzTotals().FindSubmatch(table); fields != nil {
		total, _ = strconv.ParseInt(string(fields[1]), 10, 64) // One that is too large becomes the largest.
	}
	return total
}
