package publish

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	"swarmboot/internal/image/piece"
)

// useProven takes a file that arrives in order, from a source that fails if it is cut short.
// A raw image is published as it arrives. A qcow2 image is not in the disk's order, so it is saved first.
func (in *input) useProven(ctx context.Context, c Config, source io.Reader) error {
	buffered := bufio.NewReader(source)
	magic, err := buffered.Peek(len(qcow2Magic))
	if err != nil && err != io.EOF { //nolint:errorlint // only the bare value means a clean end
		return fmt.Errorf("reading %s: %w", in.name, err)
	}
	if c.Format == Raw || c.Format == "" && !isQcow2(magic) {
		c.Stream = buffered
		return in.openStream(ctx, c, buffered)
	}
	raw, err := in.save(buffered)
	if err != nil {
		return fmt.Errorf("saving %s in %s, which TMPDIR chooses: %w", in.name, os.TempDir(), err)
	}
	return in.useFile(ctx, raw, c)
}

// save copies a source to a file that has no name, so that none is ever left behind.
func (in *input) save(source io.Reader) (*rawFile, error) {
	file, err := os.CreateTemp("", "swarmboot-*")
	if err != nil {
		return nil, err
	}
	in.files = append(in.files, file)
	if err := os.Remove(file.Name()); err != nil {
		return nil, err
	}
	size, err := io.Copy(file, source)
	return &rawFile{file: file, name: in.name, size: size}, err
}

func (in *input) openStream(ctx context.Context, c Config, r io.Reader) error {
	if c.SHA256 != nil {
		in.hash = sha256.New()
		in.checks = append(in.checks, func(int64) error { return in.checkSum(piece.Name(in.hash.Sum(nil)), *c.SHA256) })
	}
	var tail lastBytes
	buffered := bufio.NewReaderSize(io.TeeReader(r, &tail), headBytes)
	head, err := interruptibly(ctx, func() ([]byte, error) { return buffered.Peek(headBytes) })
	head = bytes.Clone(head)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return fmt.Errorf("reading %s: %w", in.name, err)
	case len(head) == 0:
		return fmt.Errorf("%s is empty", in.name)
	case c.Format == Qcow2 || c.Format == "" && isQcow2(head):
		return fmt.Errorf("%s is a qcow2 image, which cannot be read from a pipe; save it to a file first, "+
			"or give --format raw if it is a raw disk", in.name)
	}
	in.stream = buffered
	in.checks = append(in.checks, func(size int64) error {
		if err := refuseForeign(in.name, head, tail, size, c.Format); err != nil || c.AllowTruncated {
			return err
		}
		return refuseTruncated(in.name, head, size)
	})
	size := int64(-1)
	if len(head) < headBytes {
		size = int64(len(head))
	}
	err = refuseForeign(in.name, head, nil, size, c.Format)
	if err == nil && c.Format == "" {
		err = refuseMisnamed(in.name, head, "give --format raw")
	}
	if err != nil || c.Stream != nil || c.Size != 0 || c.SHA256 != nil {
		return err
	}
	return in.expectStatedSize(head)
}

// expectStatedSize has a pipe's content confirm its length, since a writer that dies looks like the image's end.
func (in *input) expectStatedSize(head []byte) error {
	const advice = "so a writer that died would go unnoticed: give --size or --sha256"
	what, stated := statedSize(head)
	if stated == 0 {
		return fmt.Errorf("%s has no partition table or file system that states its length, %s", in.name, advice)
	}
	in.checks = append(in.checks, func(size int64) error {
		if float64(size) != stated {
			return fmt.Errorf("%s has %d bytes and its %s states %.0f, %s", in.name, size, what, stated, advice)
		}
		return nil
	})
	return nil
}

// lastBytes keeps the last tailBytes written to it.
type lastBytes []byte

func (l *lastBytes) Write(p []byte) (int, error) {
	*l = append(*l, p[max(0, len(p)-tailBytes):]...)
	*l = (*l)[max(0, len(*l)-tailBytes):]
	return len(p), nil
}

// readStream fills p, unless the stream ends first.
func (in *input) readStream(ctx context.Context, p []byte) (n int, last bool, err error) {
	n, err = interruptibly(ctx, func() (n int, err error) {
		// io.ReadFull would hide a reader's own io.ErrUnexpectedEOF, which means truncation.
		for more := 0; n < len(p) && err == nil; n += more {
			more, err = in.stream.Read(p[n:])
		}
		return n, err
	})
	if err != nil && err != io.EOF { //nolint:errorlint // only the bare value means a clean end
		return 0, false, fmt.Errorf("reading %s: %w", in.name, err)
	}
	return n, err != nil, nil
}

// interruptibly abandons a call that may block for ever, once ctx ends.
func interruptibly[T any](ctx context.Context, call func() (T, error)) (T, error) {
	type result struct {
		value T
		err   error
	}
	done := make(chan result, 1)
	go func() {
		value, err := call()
		done <- result{value, err}
	}()
	r, err := receive(ctx, done)
	return r.value, cmp.Or(err, r.err)
}
