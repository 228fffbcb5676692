package source

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"swarmboot/internal/platform/streams"
)

// useRawStream publishes a raw disk as it arrives.
func (in *Input) useRawStream(l *layer) error {
	var tail lastBytes
	in.Stream = io.TeeReader(l.stream, &tail)
	what, stated := statedSize(l.head)
	if err := refuseOversize(l.name, stated); err != nil && !in.config.AllowTruncated {
		return err
	}
	const advice = "give --size or --sha256"
	lengthKnown := in.config.Size != 0 || in.config.checksum() != nil
	if l.piped && !lengthKnown && stated == 0 {
		return fmt.Errorf("%s has no partition table or file system that states its length, so a writer that died would go unnoticed: %s", l.name, advice)
	}
	in.checks = append(in.checks, func(size int64) error {
		if err := in.checkDisk(l.name, l.head, tail, size); err != nil || lengthKnown {
			return err
		}
		if l.piped && float64(size) != stated {
			return fmt.Errorf("%s has %d bytes and its %s states %.0f, so a writer that died would go unnoticed: %s", l.name, size, what, stated, advice)
		}
		if slices.ContainsFunc(l.trailers, (*trailer).mayHideData) && (stated == 0 || stated > float64(size)) {
			return fmt.Errorf("%s has other data after its packed part, which may be a damaged part of the disk: %s", in.Name, advice)
		}
		return nil
	})
	return nil
}

// save copies a layer's bytes to a sparse scratch file, for a format that is not read in order.
func (in *Input) save(ctx context.Context, l *layer) (*rawFile, error) {
	file, err := in.spool(ctx, l.name, l.reader())
	if err != nil {
		return nil, in.readError(err)
	} else if in.checkStream != nil { // A wrong checksum is a better cause than the damage that would be found next.
		err = in.checkStream()
	}
	return file, err
}

// spool is save for bytes that need not be the source's last.
func (in *Input) spool(ctx context.Context, name string, source io.Reader) (*rawFile, error) {
	file, err := in.scratchFile()
	if err != nil {
		return nil, scratchError(name, err)
	}
	var size, written int64
	buffer := make([]byte, streams.ChunkBytes)
	for ended := false; !ended; {
		n, err := streams.Interruptibly(ctx, func() (int, error) { return streams.Fill(source, buffer) })
		if streams.Failed(err) {
			return nil, err
		}
		ended = err != nil
		if !streams.IsZero(buffer[:n]) {
			if _, err := file.WriteAt(buffer[:n], size); err != nil {
				return nil, scratchError(name, err)
			}
			written += int64(n)
		}
		if err := in.growth.checkSaved(written); err != nil {
			return nil, err
		}
		size += int64(n)
	}
	if err := file.Truncate(size); err != nil {
		return nil, scratchError(name, err)
	}
	return in.measureScratch(file, name)
}

// peek returns a source's head, and a reader of the whole.
func peek(source io.Reader) (head []byte, whole io.Reader, err error) {
	head = make([]byte, headBytes)
	n, err := streams.Fill(source, head)
	if streams.Failed(err) {
		return nil, nil, err
	} else if errors.Is(err, io.EOF) {
		return head[:n], bytes.NewReader(head[:n]), nil
	}
	return head, io.MultiReader(bytes.NewReader(head), source), nil
}

// lastBytes keeps the last tailBytes written to it.
type lastBytes []byte

func (l *lastBytes) Write(p []byte) (int, error) {
	*l = append(*l, p[max(0, len(p)-tailBytes):]...)
	*l = (*l)[max(0, len(*l)-tailBytes):]
	return len(p), nil
}

// ReadStream fills p, unless the stream ends first.
func (in *Input) ReadStream(ctx context.Context, p []byte) (n int, last bool, err error) {
	n, err = streams.Interruptibly(ctx, func() (int, error) { return streams.Fill(in.Stream, p) })
	if streams.Failed(err) {
		return 0, false, in.readError(err)
	}
	in.streamed += int64(n)
	if limit := in.config.Size; limit != 0 && in.streamed > limit {
		return 0, false, fmt.Errorf("%s has a disk of at least %d bytes, not the %d of --size", in.Name, in.streamed, limit)
	}
	return n, err != nil, nil
}

func (in *Input) readError(err error) error {
	return fmt.Errorf("reading %s: %w", in.Name, err)
}
