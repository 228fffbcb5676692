package nbd

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// alarm rings once when a socket hangs up or, if so set, has input. Setting it wakes no thread, unlike a Go timer.
type alarm struct {
	socket, epoll int
	file          *os.File // epoll, in Go's poller
}

func newAlarm(socket int) (*alarm, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	err = errors.Join(unix.SetNonblock(epoll, true),
		unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	if err != nil {
		_ = unix.Close(epoll)
		return nil, err
	}
	return &alarm{socket, epoll, os.NewFile(uintptr(epoll), "alarm")}, nil
}

// set arms the alarm for one ring.
func (a *alarm) set(onInput bool) {
	event := unix.EpollEvent{Events: unix.EPOLLONESHOT}
	if onInput {
		event.Events |= unix.EPOLLIN
	}
	_ = unix.EpollCtl(a.epoll, unix.EPOLL_CTL_MOD, a.socket, &event) // cannot fail while both are open
}

// untilHangUp calls onInput at each ring, which must set the alarm again, and returns when the socket hangs up.
func (a *alarm) untilHangUp(onInput func()) {
	raw, err := a.file.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Read(func(uintptr) (hungUp bool) { // after an error, too, the connection has to end
		var events [1]unix.EpollEvent
		for {
			n, err := unix.EpollWait(a.epoll, events[:], 0)
			if n == 0 || err != nil || events[0].Events != unix.EPOLLIN {
				return n != 0
			}
			onInput()
		}
	})
}

func (a *alarm) close() { a.file.Close() }
