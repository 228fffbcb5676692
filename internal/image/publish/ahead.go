package publish

import (
	"context"
	"io"
)

// A stage of reading hands on chunks large enough that waking the next stage costs little, and few enough to stay in cache.
const (
	chunkBytes  = 1 << 20
	chunksAhead = 4
)

// An aheadReader reads its source on a goroutine of its own, so that downloading, unpacking and publishing overlap.
type aheadReader struct {
	ctx     context.Context
	filled  chan chunk
	spent   chan []byte
	current chunk
}

type chunk struct {
	buffer, unread []byte
	err            error // that follows these bytes
}

// readAhead closes the source when that or ctx ends.
func readAhead(ctx context.Context, source io.ReadCloser) io.Reader {
	a := &aheadReader{ctx: ctx, filled: make(chan chunk, chunksAhead), spent: make(chan []byte, chunksAhead)}
	for range chunksAhead {
		a.spent <- make([]byte, chunkBytes)
	}
	go func() {
		defer source.Close()
		for {
			buffer, err := receive(ctx, a.spent)
			if err != nil {
				return
			}
			n, err := fill(source, buffer)
			a.filled <- chunk{buffer, buffer[:n], err}
			if err != nil {
				return
			}
		}
	}()
	return a
}

func (a *aheadReader) Read(p []byte) (int, error) {
	for len(a.current.unread) == 0 {
		if a.current.err != nil {
			return 0, a.current.err
		}
		if a.current.buffer != nil {
			a.spent <- a.current.buffer
		}
		var err error
		a.current, err = receive(a.ctx, a.filled)
		if err != nil {
			a.current = chunk{err: err}
		}
	}
	n := copy(p, a.current.unread)
	a.current.unread = a.current.unread[n:]
	return n, nil
}

// fill is io.ReadFull, except that the source's end and its own io.ErrUnexpectedEOF, which means truncation, stay apart.
func fill(source io.Reader, p []byte) (n int, err error) {
	for more := 0; n < len(p) && err == nil; n += more {
		more, err = source.Read(p[n:])
	}
	return n, err
}

// failed tells a reader's failure from its end. An error that only wraps io.EOF is a failure.
func failed(err error) bool { return err != nil && err != io.EOF } //nolint:errorlint // only the bare value means a clean end

// readerFunc makes a function a reader.
type readerFunc func(p []byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }
