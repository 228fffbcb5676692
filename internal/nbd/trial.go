package nbd

import (
	"os"
	"runtime"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// waitMode picks a way to wait for requests, for comparison: block, poll, netpoll or netin, with +yield or +raw.
var (
	waitMode, waitExtra, _ = strings.Cut(os.Getenv("SWARMBOOT_NBD_WAIT"), "+")
)

type trial struct {
	file    *os.File
	raw     syscall.RawConn
	yielded time.Time
}

func (s *socket) startTrial() {
	var fd int
	switch waitMode {
	case "netpoll":
		fd, _ = unix.Dup(s.fd)
	case "netin": // an epoll inside Go's, which hears of input alone
		fd, _ = unix.EpollCreate1(0)
		_ = unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, s.fd, &unix.EpollEvent{Events: unix.EPOLLIN})
	default:
		return
	}
	_ = unix.SetNonblock(fd, true)
	s.file = os.NewFile(uintptr(fd), "nbd")
	s.raw, _ = s.file.SyscallConn()
}

func (s *socket) call(trap uintptr, p []byte) (int, error) {
	var n uintptr
	var errno syscall.Errno
	if waitExtra == "raw" {
		n, _, errno = unix.RawSyscall6(trap, uintptr(s.fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), unix.MSG_DONTWAIT, 0, 0)
	} else {
		n, _, errno = unix.Syscall6(trap, uintptr(s.fd), uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), unix.MSG_DONTWAIT, 0, 0)
	}
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func (s *socket) trialRead(p []byte) (n int, err error) {
	if s.raw != nil {
		_ = s.raw.Read(func(uintptr) bool {
			n, err = s.call(unix.SYS_RECVFROM, p)
			return err != unix.EAGAIN
		})
		return n, err
	}
	if waitExtra == "yield" && time.Since(s.yielded) > 4*time.Millisecond {
		s.yielded = time.Now()
		runtime.Gosched()
	}
	if waitMode == "poll" {
		if _, err := unix.Poll([]unix.PollFd{{Fd: int32(s.fd), Events: unix.POLLIN}}, -1); err != nil {
			return 0, err
		}
	}
	return unix.Read(s.fd, p)
}

func (s *socket) trialWrite(p []byte) (n int, err error) {
	if s.raw == nil {
		return unix.Write(s.fd, p)
	}
	if n, err = s.call(unix.SYS_SENDTO, p); err == unix.EAGAIN {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(s.fd), Events: unix.POLLOUT}}, -1)
		return 0, nil
	}
	return n, err
}
