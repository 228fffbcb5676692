package await

import (
	"os"

	"golang.org/x/sys/unix"
)

// Bell has its handler called after each signal on any of a client's eventfds. Signals that come together may share a call, and calls
// may overlap. Unlike a Source it is never armed again, and no eventfd is read, so a request costs no system call but the wait.
type Bell struct{ source *Source }

// NewBell returns a bell that only Ring can ring.
func NewBell(handle func(*Worker)) (*Bell, error) {
	own, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	source, err := start(&Source{fd: own, clients: 1, always: true, handle: func(w *Worker, _ uint32) { handle(w) }})
	if err != nil {
		return nil, err
	}
	b := &Bell{source}
	source.armed.Store(true)
	_ = b.control(unix.EPOLL_CTL_MOD, own) // cannot fail while both are open
	return b, nil
}

func (b *Bell) control(op, fd int) error {
	return unix.EpollCtl(b.source.pool.epoll, op, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: b.source.id})
}

// Add listens to an eventfd, which must be removed before it or the bell is closed.
func (b *Bell) Add(fd int) error {
	return os.NewSyscallError("epoll_ctl", b.control(unix.EPOLL_CTL_ADD, fd))
}

// Remove undoes an Add, if that succeeded. Closing the eventfd would not do, since the client has it open too.
func (b *Bell) Remove(fd int) { _ = b.control(unix.EPOLL_CTL_DEL, fd) }

// Ring is a signal from this process.
func (b *Bell) Ring() { _, _ = unix.Write(b.source.fd, []byte{1, 7: 0}) } // the counter takes centuries to fill

// Stop waits for the handlers that are running. No other starts.
func (b *Bell) Stop() { b.source.Stop() }

// Close needs every other call to have returned.
func (b *Bell) Close() { b.source.Close() }
