package nbd

import (
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"swarmboot/internal/disk/await"
	"swarmboot/internal/platform/network"
)

// sendBuffer lets a whole reply leave in one write. The kernel caps it at net.core.wmem_max.
const sendBuffer = 2 << 20

// memoryPause is how long a writer waits after the kernel has had no memory for a reply.
const memoryPause = 10 * time.Millisecond

// restOfRequest is how long a reader waits on its own thread for the rest of a request. A client that is sending a large write needs less.
var restOfRequest = unix.NsecToTimespec(int64(200 * time.Microsecond))

// socket is a client's connection after the handshake. Only the reader reads it, and only the holder of connection.sending writes.
type socket struct {
	fd     int           // the input's. Epoll takes a descriptor only once, so the output has a duplicate
	input  *await.Source // is armed while there is no reader, or while the reader is hungry
	output *await.Source // is armed for a hang-up until there is one, and for room while a writer waits

	read, hungUp func()

	reader        *await.Worker // the reader's
	hungry        bool          // the reader's: it waits for readable
	readable      chan struct{}
	maybeWritable chan struct{}
}

// newSocket duplicates peer, which the caller must close and not use again.
func newSocket(peer net.Conn) (_ *socket, err error) {
	s := &socket{readable: make(chan struct{}, 1), maybeWritable: make(chan struct{}, 1)}
	s.fd, s.input, err = newSource(peer, await.NewSource, s.onInput)
	if err == nil {
		_, s.output, err = newSource(peer, await.NewOutput, s.onOutput)
	}
	if err == nil {
		err = errors.Join(unix.SetNonblock(s.fd, true), unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_SNDBUF, sendBuffer))
	}
	if err != nil {
		s.release()
		return nil, fmt.Errorf("preparing the socket: %w", err)
	}
	return s, nil
}

type handler = func(*await.Worker, uint32)

func newSource(peer net.Conn, create func(int, handler) (*await.Source, error), handle handler) (int, *await.Source, error) {
	fd, err := duplicate(peer)
	if err != nil {
		return 0, nil, err
	}
	source, err := create(fd, handle)
	return fd, source, err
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

// start has read called whenever there is input and no reader, and hungUp once the socket has hung up.
func (s *socket) start(read, hungUp func()) {
	s.read, s.hungUp = read, hungUp
	s.output.Arm(0)
	s.awaitInput()
}

// awaitInput ends the caller's time as the reader. It must not touch the reader's state afterwards.
func (s *socket) awaitInput() { s.input.Arm(unix.EPOLLIN) }

func (s *socket) onInput(worker *await.Worker, _ uint32) {
	if s.hungry {
		s.readable <- struct{}{}
		return
	}
	s.reader = worker
	s.read()
}

// onOutput arms the source before it wakes a writer, so that it never undoes an Arm without the writer trying again.
func (s *socket) onOutput(_ *await.Worker, events uint32) {
	if events == unix.EPOLLOUT {
		s.output.Arm(0)
	} else {
		s.hungUp()
	}
	select {
	case s.maybeWritable <- struct{}{}:
	default:
	}
}

// Read is the reader's. It waits only for the rest of a request, since a reader starts with input at hand.
func (s *socket) Read(p []byte) (int, error) {
	for {
		switch n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(s.fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), 0, 0, 0); {
		case errno == unix.EAGAIN:
			s.awaitRest()
		case errno != 0:
			return 0, errno
		case n == 0:
			return 0, io.EOF
		default:
			return int(n), nil
		}
	}
}

func (s *socket) awaitRest() {
	s.reader.Leave()
	input, limit := unix.PollFd{Fd: int32(s.fd), Events: unix.POLLIN}, restOfRequest
	if await.MayWaitUnseen() && count(unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&input)), 1, uintptr(unsafe.Pointer(&limit)), 0, 0, 0)) > 0 {
		return
	}
	s.hungry = true
	s.input.Arm(unix.EPOLLIN)
	<-s.readable
	s.hungry = false
}

func (s *socket) Write(p []byte) (sent int, err error) {
	for sent < len(p) {
		switch n, err := unix.Write(s.fd, p[sent:]); {
		case err == nil:
			sent += n
		case errors.Is(err, unix.EAGAIN):
			s.output.Arm(unix.EPOLLOUT)
			network.Current.Filled()
			<-s.maybeWritable
		case errors.Is(err, unix.ENOBUFS), errors.Is(err, unix.ENOMEM): // the client is still there, and a hang-up would pass for its leaving
			time.Sleep(memoryPause)
		default:
			return sent, err
		}
	}
	return sent, nil
}

// tryWrite returns how much of p the socket took without waiting. The next write meets any error again.
func (s *socket) tryWrite(p []byte) int {
	return count(unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s.fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), unix.MSG_NOSIGNAL, 0, 0))
}

// hangUp fails all writes, and ends the input after what has arrived.
func (s *socket) hangUp() { _ = unix.Shutdown(s.fd, unix.SHUT_RDWR) }

// release waits for the last reader. It needs every other call to have returned.
func (s *socket) release() {
	for _, source := range []*await.Source{s.input, s.output} {
		if source != nil {
			source.Close()
		}
	}
}
