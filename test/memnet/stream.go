package memnet

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// window is how much a connection buffers each way before a write waits. A write is taken whole.
const window = 4 << 20

// stream is one direction of a connection.
type stream struct {
	mu                     sync.Mutex
	changed                *sync.Cond
	buffered               []byte
	readerGone, writerGone bool
	readBy, writeBy        time.Time
}

func newStream() *stream {
	s := new(stream)
	s.changed = sync.NewCond(&s.mu)
	return s
}

func (s *stream) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	s.changed.Broadcast()
}

// wait returns after any change, or at the deadline. The caller holds mu.
func (s *stream) wait(deadline time.Time) {
	if !deadline.IsZero() {
		defer time.AfterFunc(time.Until(deadline), func() { s.update(func() {}) }).Stop()
	}
	s.changed.Wait()
}

func passed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

// conn is one end of a TCP connection.
type conn struct {
	in, out       *stream
	local, remote net.Addr
}

func (c *conn) failure(op string, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Source: c.local, Addr: c.remote, Err: err}
}

func (c *conn) Read(p []byte) (int, error) {
	s := c.in
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		switch {
		case s.readerGone:
			return 0, c.failure("read", net.ErrClosed)
		case passed(s.readBy):
			return 0, c.failure("read", os.ErrDeadlineExceeded)
		case len(s.buffered) > 0:
			n := copy(p, s.buffered)
			s.buffered = s.buffered[n:]
			s.changed.Broadcast()
			return n, nil
		case s.writerGone:
			return 0, io.EOF
		}
		s.wait(s.readBy)
	}
}

func (c *conn) Write(p []byte) (int, error) {
	s := c.out
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		switch {
		case s.writerGone:
			return 0, c.failure("write", net.ErrClosed)
		case s.readerGone:
			return 0, c.failure("write", syscall.ECONNRESET)
		case passed(s.writeBy):
			return 0, c.failure("write", os.ErrDeadlineExceeded)
		case len(s.buffered) < window:
			s.buffered = append(s.buffered, p...)
			s.changed.Broadcast()
			return len(p), nil
		}
		s.wait(s.writeBy)
	}
}

func (c *conn) Close() error {
	c.in.update(func() { c.in.readerGone = true })
	c.out.update(func() { c.out.writerGone = true })
	return nil
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.SetReadDeadline(t) // it never fails
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.in.update(func() { c.in.readBy = t })
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.out.update(func() { c.out.writeBy = t })
	return nil
}
