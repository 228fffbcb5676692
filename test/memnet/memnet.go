// Package memnet is a network in memory. Its waits count as idle in a synctest bubble, so daemons on it run on the bubble's clock.
package memnet

import (
	"context"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// window is how much a connection buffers each way before a write waits.
const window = 4 << 20

var (
	listeners sync.Map // by address
	lastPort  atomic.Uint32
)

func withPort(addr netip.AddrPort) *net.TCPAddr {
	if addr.Port() == 0 {
		addr = netip.AddrPortFrom(addr.Addr(), uint16(10000+lastPort.Add(1)%50000))
	}
	return net.TCPAddrFromAddrPort(addr)
}

type listener struct {
	addr    *net.TCPAddr
	backlog chan net.Conn
	closed  chan struct{}
	once    sync.Once
}

// Listen is net.Listen for an IP address.
func Listen(_, addr string) (net.Listener, error) {
	parsed, err := netip.ParseAddrPort(addr)
	if err != nil {
		return nil, err
	}
	l := &listener{addr: withPort(parsed), backlog: make(chan net.Conn, 4096), closed: make(chan struct{})}
	if _, taken := listeners.LoadOrStore(l.addr.String(), l); taken {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: syscall.EADDRINUSE}
	}
	return l, nil
}

func (l *listener) Addr() net.Addr { return l.addr }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.backlog:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.once.Do(func() {
		listeners.Delete(l.addr.String())
		close(l.closed)
		for len(l.backlog) > 0 {
			(<-l.backlog).Close()
		}
	})
	return nil
}

// Dial connects to a listener of this package.
func Dial(ctx context.Context, _, addr string) (net.Conn, error) {
	found, listening := listeners.Load(addr)
	if !listening {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: os.NewSyscallError("connect", syscall.ECONNREFUSED)}
	}
	l, from := found.(*listener), withPort(netip.MustParseAddrPort("127.0.0.1:0"))
	up, down := newStream(), newStream()
	l.backlog <- &conn{in: up, out: down, local: l.addr, remote: from}
	return &conn{in: down, out: up, local: from, remote: l.addr}, ctx.Err()
}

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
