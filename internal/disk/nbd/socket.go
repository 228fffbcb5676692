package nbd

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"swarmboot/internal/disk/await"
)

// sendBuffer lets a whole reply leave in one write. The kernel caps it at net.core.wmem_max.
const sendBuffer = 2 << 20

// socket is a client's connection after the handshake. Only the reader reads it, and only the holder of connection.sending writes.
type socket struct {
	io.ReadWriteCloser
	fd    int
	relay *await.Relay
}

// newSocket duplicates peer, which the caller must close and not use again.
func newSocket(peer net.Conn) (*socket, error) {
	fd, err := duplicate(peer)
	if err != nil {
		return nil, err
	}
	s := &socket{fd: fd}
	if await.ClaimThread() {
		s.ReadWriteCloser = threadSocket(fd)
	} else {
		s.ReadWriteCloser = os.NewFile(uintptr(fd), "socket")
	}
	err = errors.Join(unix.SetNonblock(fd, true), unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, sendBuffer))
	if err == nil {
		s.relay, err = await.NewRelay(fd)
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

// tryWrite returns how much of p the socket took without waiting. The next write meets any error again.
func (s *socket) tryWrite(p []byte) int {
	sent, _ := unix.Write(s.fd, p)
	return max(sent, 0)
}

// hangUp fails all writes, and ends the input after what has arrived.
func (s *socket) hangUp() { _ = unix.Shutdown(s.fd, unix.SHUT_RDWR) }

// release needs every other call to have returned.
func (s *socket) release() {
	s.relay.Close()
	s.Close()
}

// threadSocket is a socket outside Go's poller: the kernel wakes the very thread that serves the request.
type threadSocket int

// Read first waits unseen by Go's scheduler, which would otherwise hand this thread's work to another
// and keep its monitor awake. A busy guest's next request comes within that time.
// It waits in poll, because a thread that sleeps in read is also woken whenever the client drains a reply.
func (s threadSocket) Read(p []byte) (int, error) {
	input, limit := unix.PollFd{Fd: int32(s), Events: unix.POLLIN}, unix.NsecToTimespec(int64(await.RawLimit()))
	ready := count(unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&input)), 1, uintptr(unsafe.Pointer(&limit)), 0, 0, 0)) > 0
	for ; ; ready = false {
		if !ready {
			s.await(unix.POLLIN)
		}
		switch n, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(s), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p))); {
		case errno == unix.EAGAIN:
		case errno != 0:
			return 0, errno
		case n == 0:
			return 0, io.EOF
		default:
			return int(n), nil
		}
	}
}

func (s threadSocket) Write(p []byte) (sent int, err error) {
	for sent < len(p) {
		switch n, err := unix.Write(int(s), p[sent:]); {
		case err == nil:
			sent += n
		case errors.Is(err, unix.EAGAIN):
			s.await(unix.POLLOUT)
		default:
			return sent, err
		}
	}
	return sent, nil
}

// await may return early. The next call on the socket meets any error.
func (s threadSocket) await(event int16) {
	_, _ = unix.Poll([]unix.PollFd{{Fd: int32(s), Events: event}}, -1)
}

func (s threadSocket) Close() error {
	await.ReleaseThread()
	return unix.Close(int(s))
}
