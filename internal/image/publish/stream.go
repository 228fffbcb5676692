package publish

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"

	"swarmboot/internal/image/piece"
)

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
	case failed(err):
		return in.readError(err)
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
	n, err = interruptibly(ctx, func() (int, error) { return fill(in.stream, p) })
	if failed(err) {
		return 0, false, in.readError(err)
	}
	return n, err != nil, nil
}

func (in *input) readError(err error) error {
	return fmt.Errorf("reading %s: %w", cmp.Or(in.origin, in.name), err)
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
