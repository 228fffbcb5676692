package vhostuser

import (
	"cmp"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"swarmboot/internal/disk/await"
	"swarmboot/internal/platform/pressure"
)

// kicks is where the goroutine that serves a connection's rings waits for the guest.
type kicks struct {
	*await.Relay
	epoll  int      // edge-triggered, so that no eventfd has to be read
	file   *os.File // epoll, which is in Go's poller unless the connection has a thread
	thread bool
	own    eventFD
}

func newKicks() (*kicks, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	relay, err := await.NewRelay(epoll)
	if err != nil {
		_ = unix.Close(epoll)
		return nil, err
	}
	k := &kicks{Relay: relay, epoll: epoll, thread: await.ClaimThread()}
	err = unix.SetNonblock(epoll, !k.thread) // which tells NewFile whether to poll it
	k.file = os.NewFile(uintptr(epoll), "kicks")
	err = cmp.Or(err, k.listenToSelf())
	if err != nil {
		k.close()
		return nil, err
	}
	return k, nil
}

func (k *kicks) listenToSelf() error {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return os.NewSyscallError("eventfd", err)
	}
	defer unix.Close(fd)
	return k.listen(&k.own, fd)
}

// listen puts from in the place of a queue's kick.
func (k *kicks) listen(kick *eventFD, from int) error {
	if old, held := kick.fd(); held {
		_ = unix.EpollCtl(k.epoll, unix.EPOLL_CTL_DEL, old, nil) // closing would not do, since the front end has it open too
	}
	if err := kick.set(from); err != nil {
		return err
	}
	fd, _ := kick.fd()
	return unix.EpollCtl(k.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET})
}

// poke is a kick from this process.
func (k *kicks) poke() { k.own.signal() }

// take drops the kicks that have come, or the first to come within a time, and reports whether there was any.
// Go's scheduler is not told of the wait.
func (k *kicks) take(milliseconds int64) bool {
	var events [8]unix.EpollEvent // any more end the next wait at once
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(k.epoll), uintptr(unsafe.Pointer(&events)), uintptr(len(events)), uintptr(milliseconds), 0, 0)
	return errno == 0 && n > 0
}

// wait returns after a kick, or early.
func (k *kicks) wait() {
	switch {
	case !k.thread:
		if raw, err := k.file.SyscallConn(); err == nil {
			_ = raw.Read(func(uintptr) bool { return k.take(0) }) // it has no deadline, and is open
		}
	case !k.take(await.RawLimit().Milliseconds()):
		_, _ = unix.EpollWait(k.epoll, make([]unix.EpollEvent, 1), -1)
	}
}

// maySpin reports whether there is a processor to spare for watching the rings.
func (k *kicks) maySpin() bool { return k.thread && await.RawLimit() > 0 && !pressure.Contended() }

// end has wait and Watch return.
func (k *kicks) end() {
	k.poke()
	k.Stop()
}

func (k *kicks) close() {
	if k.thread {
		await.ReleaseThread()
	}
	k.Close()
	k.file.Close()
	k.own.close()
}
