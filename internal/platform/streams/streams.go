// Package streams has the plumbing of readers that may block for ever, or that run as stages on goroutines of their own.
package streams

import (
	"bytes"
	"cmp"
	"context"
	"io"
)

// A stage of reading hands on chunks large enough that waking the next stage costs little, and few enough to stay in cache.
const (
	ChunkBytes  = 1 << 20
	chunksAhead = 4
)

// An aheadReader reads its source on a goroutine of its own, so that downloading, unpacking and publishing overlap.
type aheadReader struct {
	ctx     context.Context
	filled  chan Chunk
	spent   chan []byte
	current Chunk
}

// A Chunk is some bytes on their way between two stages.
type Chunk struct {
	Buffer, Unread []byte
	Err            error // that follows these bytes
}

// ReadAhead closes the source when that or ctx ends.
func ReadAhead(ctx context.Context, source io.ReadCloser) io.Reader {
	a := &aheadReader{ctx: ctx, filled: make(chan Chunk, chunksAhead), spent: make(chan []byte, chunksAhead)}
	for range chunksAhead {
		a.spent <- make([]byte, ChunkBytes)
	}
	go func() {
		defer source.Close()
		for {
			buffer, err := Receive(ctx, a.spent)
			if err != nil {
				return
			}
			n, err := Fill(source, buffer)
			a.filled <- Chunk{buffer, buffer[:n], err}
			if err != nil {
				return
			}
		}
	}()
	return a
}

func (a *aheadReader) Read(p []byte) (int, error) {
	for len(a.current.Unread) == 0 {
		if a.current.Err != nil {
			return 0, a.current.Err
		}
		if a.current.Buffer != nil {
			a.spent <- a.current.Buffer
		}
		var err error
		a.current, err = Receive(a.ctx, a.filled)
		if err != nil {
			a.current = Chunk{Err: err}
		}
	}
	n := copy(p, a.current.Unread)
	a.current.Unread = a.current.Unread[n:]
	return n, nil
}

// Fill is io.ReadFull, except that the source's end and its own io.ErrUnexpectedEOF, which means truncation, stay apart.
func Fill(source io.Reader, p []byte) (n int, err error) {
	for more := 0; n < len(p) && err == nil; n += more {
		more, err = source.Read(p[n:])
	}
	return n, err
}

// Failed tells a reader's failure from its end. An error that only wraps io.EOF is a failure.
func Failed(err error) bool { return err != nil && err != io.EOF } //nolint:errorlint // only the bare value means a clean end

// ReaderFunc makes a function a reader.
type ReaderFunc func(p []byte) (int, error)

func (f ReaderFunc) Read(p []byte) (int, error) { return f(p) }

// Receive returns the next value, unless ctx has ended.
func Receive[T any](ctx context.Context, c <-chan T) (value T, err error) {
	select {
	case value = <-c:
	case <-ctx.Done():
	}
	return value, ctx.Err()
}

// Interruptibly abandons a call that may block for ever, once ctx ends.
func Interruptibly[T any](ctx context.Context, call func() (T, error)) (T, error) {
	type result struct {
		value T
		err   error
	}
	done := make(chan result, 1)
	go func() {
		value, err := call()
		done <- result{value, err}
	}()
	r, err := Receive(ctx, done)
	return r.value, cmp.Or(err, r.err)
}

// IsZero reports whether data has only zeros.
func IsZero(data []byte) bool { return bytes.Count(data, []byte{0}) == len(data) }
