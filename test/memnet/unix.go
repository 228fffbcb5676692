package memnet

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A wait for a descriptor looks again whenever this package has touched any socket. Others write to descriptors too, as the NBD server does,
// so it also looks after a pause, which grows with the wait between these bounds.
const shortestPause, longestPause = 10 * time.Microsecond, 10 * time.Millisecond

var stirring struct {
	sync.Mutex
	next chan struct{} // is closed by the next stir; nil while nobody waits
}

func stir() {
	stirring.Lock()
	defer stirring.Unlock()
	if stirring.next != nil {
		close(stirring.next)
		stirring.next = nil
	}
}

func nextStir() <-chan struct{} {
	stirring.Lock()
	defer stirring.Unlock()
	if stirring.next == nil {
		stirring.next = make(chan struct{})
	}
	return stirring.next
}

// until calls try until it is done or fails.
func until(try func() (done bool, err error)) error {
	for pause := shortestPause; ; {
		stirred := nextStir()
		if done, err := try(); done || err != nil {
			return err
		}
		select {
		case <-stirred:
			pause = shortestPause
		case <-time.After(pause):
			pause = min(2*pause, longestPause)
		}
	}
}

// polled is a descriptor whose waits never enter Go's poller.
type polled struct{ syscall.RawConn }

func (p polled) Read(f func(fd uintptr) bool) error  { return keepTrying(p.RawConn.Read, f) }
func (p polled) Write(f func(fd uintptr) bool) error { return keepTrying(p.RawConn.Write, f) }

func keepTrying(use func(func(uintptr) bool) error, f func(uintptr) bool) error {
	return until(func() (done bool, err error) {
		err = use(func(fd uintptr) bool { done = f(fd); return true })
		return done, err
	})
}

type unixListener struct {
	*net.UnixListener
	raw syscall.RawConn
}

func listenUnix(opened net.Listener, err error) (net.Listener, error) {
	if err != nil {
		return nil, err
	}
	l := unixListener{UnixListener: opened.(*net.UnixListener)}
	l.raw, err = l.SyscallConn()
	return l, err
}

// Accept is for one goroutine at a time.
func (l unixListener) Accept() (net.Conn, error) {
	err := until(func() (ready bool, err error) {
		err = l.raw.Control(func(fd uintptr) {
			count, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0) // it is asked again
			ready = count > 0
		})
		return ready, err
	})
	if err != nil {
		return nil, err
	}
	return adopt(l.UnixListener.Accept())
}

func (l unixListener) Close() error {
	defer stir()
	return l.UnixListener.Close()
}

// unixSocket is those methods of a *net.UnixConn that never wait.
type unixSocket interface {
	io.Closer
	syscall.Conn
	LocalAddr() net.Addr
	RemoteAddr() net.Addr
	CloseRead() error
	CloseWrite() error
	SetWriteBuffer(bytes int) error
}

// unixConn keeps its deadlines itself, since the socket's would follow the real clock.
type unixConn struct {
	unixSocket
	raw             polled
	readBy, writeBy atomic.Pointer[time.Time]
}

func adopt(opened net.Conn, err error) (net.Conn, error) {
	if err != nil {
		return nil, err
	}
	c := &unixConn{unixSocket: opened.(*net.UnixConn)}
	_ = c.SetDeadline(time.Time{}) // it never fails
	c.raw.RawConn, err = c.unixSocket.SyscallConn()
	return c, err
}

// transfer makes one read or write, as soon as the socket can take it.
func (c *unixConn) transfer(op string, use func(func(uintptr) bool) error, deadline *atomic.Pointer[time.Time], call func(fd int) (int, error)) (n int, err error) {
	if closed := use(func(fd uintptr) bool {
		if passed(*deadline.Load()) {
			err = os.ErrDeadlineExceeded
			return true
		}
		n, err = call(int(fd))
		return err != unix.EAGAIN && err != unix.EINTR //nolint:errorlint // a system call's own
	}); closed != nil {
		return 0, closed
	}
	if err != nil {
		return 0, &net.OpError{Op: op, Net: "unix", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
	}
	stir()
	return n, nil
}

func (c *unixConn) Read(p []byte) (int, error) {
	n, err := c.transfer("read", c.raw.Read, &c.readBy, func(fd int) (int, error) { return syscall.Read(fd, p) })
	if n == 0 && err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c *unixConn) Write(p []byte) (sent int, err error) {
	for n := 0; sent < len(p) && err == nil; sent += n {
		n, err = c.transfer("write", c.raw.Write, &c.writeBy, func(fd int) (int, error) { return syscall.Write(fd, p[sent:]) })
	}
	return sent, err
}

func (c *unixConn) SyscallConn() (syscall.RawConn, error) { return c.raw, nil }

func (c *unixConn) Close() error {
	defer stir()
	return c.unixSocket.Close()
}

func (c *unixConn) SetDeadline(t time.Time) error {
	c.readBy.Store(&t)
	return c.SetWriteDeadline(t)
}

func (c *unixConn) SetReadDeadline(t time.Time) error {
	defer stir()
	c.readBy.Store(&t)
	return nil
}

func (c *unixConn) SetWriteDeadline(t time.Time) error {
	defer stir()
	c.writeBy.Store(&t)
	return nil
}
