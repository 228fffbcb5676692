package nbd

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// sendBuffer lets a whole reply leave in one write. The kernel caps it at net.core.wmem_max.
const sendBuffer = 2 << 20

// socket is a blocking socket outside Go's poller: the kernel wakes the very thread that serves a request.
// It has an alarm, which rings for input only while set, and for a hang-up in any case.
type socket struct {
	fd    int
	epoll int
	trial
}

// newSocket duplicates peer, which the caller must close and not use again.
func newSocket(peer net.Conn) (*socket, error) {
	real, ok := peer.(syscall.Conn)
	if !ok {
		return nil, fmt.Errorf("%T is not a socket", peer)
	}
	raw, err := real.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{fd: -1}
	if s.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	closed := raw.Control(func(fd uintptr) { s.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(closed, err); err == nil {
		err = errors.Join(unix.SetNonblock(s.fd, false),
			unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_SNDBUF, sendBuffer),
			unix.EpollCtl(s.epoll, unix.EPOLL_CTL_ADD, s.fd, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	}
	if err != nil {
		s.close()
		return nil, fmt.Errorf("preparing the socket: %w", err)
	}
	s.startTrial()
	return s, nil
}

func (s *socket) Read(p []byte) (int, error) {
	for {
		n, err := s.trialRead(p)
		switch {
		case err == unix.EINTR:
		case err != nil:
			return 0, err
		case n == 0:
			return 0, io.EOF
		default:
			return n, nil
		}
	}
}

func (s *socket) write(p []byte) error {
	for len(p) > 0 {
		n, err := s.trialWrite(p)
		if err == nil {
			p = p[n:]
		} else if err != unix.EINTR {
			return err
		}
	}
	return nil
}

// setAlarm arms the alarm for one ring.
func (s *socket) setAlarm(onInput bool) {
	event := unix.EpollEvent{Events: unix.EPOLLONESHOT}
	if onInput {
		event.Events |= unix.EPOLLIN
	}
	_ = unix.EpollCtl(s.epoll, unix.EPOLL_CTL_MOD, s.fd, &event) // cannot fail while the socket is open
}

// awaitAlarm returns when the alarm rings.
func (s *socket) awaitAlarm() (hungUp bool) {
	var events [1]unix.EpollEvent
	for {
		if _, err := unix.EpollWait(s.epoll, events[:], -1); err != unix.EINTR {
			return events[0].Events != unix.EPOLLIN
		}
	}
}

// hangUp fails all writes, and ends the input after what has arrived.
func (s *socket) hangUp() { _ = unix.Shutdown(s.fd, unix.SHUT_RDWR) }

// close needs every other call to have returned.
func (s *socket) close() {
	s.file.Close()
	_ = unix.Close(s.epoll)
	_ = unix.Close(s.fd)
}
