package source

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/andybalholm/brotli"

	"swarmboot/internal/platform/lazy"
	"swarmboot/internal/platform/streams"
)

// refuseHeadless catches the containers that their ends do not give away. A disk that states its size is none of them.
func (in *Input) refuseHeadless(ctx context.Context, l *layer) error {
	if _, stated := statedSize(l.head); stated > 0 {
		return nil
	} else if first := firstPart(ctx, l); first != "" {
		return fmt.Errorf("%s seems to be a later part of a split file that starts in %s: join the parts first. If it really is a raw disk, give --force-raw", l.name, printable(first))
	} else if err := in.refuseSelfExtracting(ctx, l); err != nil {
		return err
	}
	return in.refuseBrotli(ctx, l)
}

// brotliProof is what four of Brotli's largest blocks hold. Chance makes one block that unpacks to more than it takes, but not a chain of them.
const brotliProof = 64 << 20

// isBrotli decodes a file, since Brotli has no magic number. Other bytes fail to decode, mostly at once, or else end in the wrong place.
// It stops early only for a file that has grown by brotliProof: a disk that repeats one pattern can be an endless chain of stored blocks.
func isBrotli(ctx context.Context, file io.Reader) bool {
	var read growth
	decoder, size := openBrotli(read.counted(file)), int64(0)
	for ctx.Err() == nil {
		n, err := io.CopyN(io.Discard, decoder, streams.ChunkBytes)
		size += n
		if err != nil || size > read.packed.Load()+brotliProof {
			return !streams.Failed(err) && size >= sectorSize
		}
	}
	return false
}

func openBrotli(file io.Reader) io.Reader {
	return brotli.NewReaderOptions(file, brotli.ReaderOptions{LargeWindow: true})
}

// headOfBrotli returns what a file's head unpacks to, if it is Brotli.
func headOfBrotli(packed []byte) []byte {
	head := make([]byte, headBytes)
	n, _ := streams.Fill(openBrotli(bytes.NewReader(packed)), head) // Even a sound file's head ends too soon.
	return head[:n]
}

// refuseBrotli judges a stream as it is published, so that nothing waits for more of it.
func (in *Input) refuseBrotli(ctx context.Context, l *layer) error {
	judge := func(file io.Reader) error {
		if isBrotli(ctx, file) {
			return fmt.Errorf("%s is a Brotli file: %s. %s", l.name, decompress, ifRaw)
		}
		return ctx.Err()
	}
	if l.file != nil {
		return judge(l.reader())
	}
	copied, copies := io.Pipe()
	verdict := sync.OnceValue(func() error {
		defer copied.Close()
		defer context.AfterFunc(ctx, func() { copied.Close() })()
		return judge(copied)
	})
	go verdict() //nolint:errcheck // prove gets the same error
	in.require(verdict)
	stream := l.stream
	l.stream = streams.ReaderFunc(func(p []byte) (int, error) {
		n, err := stream.Read(p)
		_, _ = copies.Write(p[:n]) // It fails once there is a verdict.
		if err != nil {
			copies.CloseWithError(err)
		}
		return n, err
	})
	return nil
}

// partCounter matches the end of the names that split and its like give.
var partCounter = lazy.Regexp(`([a-z]{2}|\d{2})$`)

// firstPart returns the file beside a local one that starts what this one continues, or "". No later part's own bytes show what it is.
func firstPart(ctx context.Context, l *layer) string {
	if !l.local || l.file.device || isTelling(extensionOf(l.fileName)) || !partCounter().MatchString(filepath.Base(l.fileName)) {
		return ""
	}
	stem, counter := l.fileName[:len(l.fileName)-2], l.fileName[len(l.fileName)-2:]
	starts := []string{"00", "01"}
	if counter >= "aa" {
		starts = []string{"aa"}
	}
	for _, start := range starts {
		if info, err := os.Stat(stem + start); start < counter && err == nil && info.Mode().IsRegular() && info.Size() >= l.file.size && mayGoOn(ctx, stem+start, info.Size(), l.file.size) {
			return stem + start
		}
	}
	return ""
}

// mayGoOn reports whether a file starts a container that is not known to end in it, or a disk that is longer than the file.
// A container can be whole before its end, so one that is exactly as long as the later file counts as cut.
func mayGoOn(ctx context.Context, path string, size, laterSize int64) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	head, _, _ := peek(file) // A file that cannot be read shows nothing.
	if _, stated := statedSize(head); stated > 0 || len(head) == 0 {
		return stated > float64(size)
	}
	k := identify(head, nil, -1)
	return k != nil && k.matches != nil && (size == laterSize || !isWhole(ctx, Options{Path: path, Format: k.format, ownDataOnly: true}))
}

// isWhole reports whether all of a disk can be read from one file. Names such as web01 and web02 are those of separate images as often as of parts.
func isWhole(ctx context.Context, source Options) bool {
	in, err := Open(ctx, source)
	if err != nil {
		return false
	}
	defer in.Close()
	if q, ok := in.Disk.(*qcow2Disk); ok && q.usesCluster(q.file, (q.file.size+q.cluster-1)/q.cluster) { // as a snapshot's, past the file's end
		return false
	}
	buffer := make([]byte, streams.ChunkBytes)
	if in.Stream != nil {
		for last := false; !last && err == nil; {
			_, last, err = in.ReadStream(ctx, buffer)
		}
		return err == nil
	}
	for at := int64(0); at < in.Size && err == nil; at += streams.ChunkBytes {
		at = in.Disk.NextData(at)
		if at < in.Size {
			err = cmp.Or(ctx.Err(), in.Disk.Read(buffer[:min(streams.ChunkBytes, in.Size-at)], at))
		}
	}
	return err == nil
}
