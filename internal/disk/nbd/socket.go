package nbd

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// sendBuffer lets a whole reply leave in one write. The kernel caps it at net.core.wmem_max.
const sendBuffer = 2 << 20

// yieldEvery is well under the 10 ms after which Go's monitor thread takes the P from a goroutine that has not
// been rescheduled. Each time it does, it goes back to waking every 20 µs, which doubles the CPU time of a boot.
const yieldEvery = 4 * time.Millisecond

// threadSockets counts the open sockets that wait on a thread. Such a wait can keep a P from other goroutines
// for 10 ms, so at most half of the Ps are spent this way; further sockets wait in Go's poller.
var threadSockets atomic.Int32

// socket is a client's connection after the handshake.
type socket struct {
	io.ReadWriteCloser
	fd    int
	alarm *alarm
}

// newSocket duplicates peer, which the caller must close and not use again.
func newSocket(peer net.Conn) (*socket, error) {
	fd, err := duplicate(peer)
	if err != nil {
		return nil, err
	}
	s := &socket{fd: fd}
	if int(threadSockets.Add(1)) <= runtime.GOMAXPROCS(0)/2 {
		s.ReadWriteCloser, err = &threadSocket{fd: fd}, unix.SetNonblock(fd, false)
	} else {
		threadSockets.Add(-1)
		s.ReadWriteCloser = os.NewFile(uintptr(fd), "socket")
	}
	if err = errors.Join(err, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, sendBuffer)); err == nil {
		s.alarm, err = newAlarm(fd)
	}
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("preparing the socket: %w", err)
	}
	return s, nil
}

func duplicate(peer net.Conn) (fd int, err error) {
	conn, ok := peer.(syscall.Conn)
	if !ok {
		return 0, fmt.Errorf("%T is not a socket", peer)
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	closed := raw.Control(func(original uintptr) { fd, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(closed, err)
}

// hangUp fails all writes, and ends the input after what has arrived.
func (s *socket) hangUp() { _ = unix.Shutdown(s.fd, unix.SHUT_RDWR) }

// release needs every other call to have returned.
func (s *socket) release() {
	s.alarm.close()
	s.Close()
}

// threadSocket is a blocking socket outside Go's poller: the kernel wakes the very thread that serves the request.
type threadSocket struct {
	fd      int
	yielded time.Time
}

func (s *threadSocket) Read(p []byte) (n int, err error) {
	if time.Since(s.yielded) > yieldEvery {
		s.yielded = time.Now()
		runtime.Gosched()
	}
	// A thread that sleeps in read is also woken whenever the client drains a reply. One in poll is not.
	input := [1]unix.PollFd{{Fd: int32(s.fd), Events: unix.POLLIN}}
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		if _, err = unix.Poll(input[:], -1); err == nil {
			n, err = unix.Read(s.fd, p)
		}
	}
	if n == 0 && err == nil {
		err = io.EOF
	}
	return max(n, 0), err
}

func (s *threadSocket) Write(p []byte) (sent int, err error) {
	for sent < len(p) {
		n, err := unix.Write(s.fd, p[sent:])
		if err == nil {
			sent += n
		} else if !errors.Is(err, unix.EINTR) {
			return sent, err
		}
	}
	return sent, nil
}

func (s *threadSocket) Close() error {
	threadSockets.Add(-1)
	return unix.Close(s.fd)
}
