package vhostuser

import (
	"errors"
	"os"
	"strconv"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// eventFD holds an eventfd of the front end's. Its number stays the same until close, so that empty needs no lock.
// The zero value holds none, and does nothing.
type eventFD struct{ number atomic.Int32 } // one more than the descriptor

func (e *eventFD) fd() (fd int, held bool) {
	number := e.number.Load()
	return int(number) - 1, number != 0
}

// set holds a duplicate of from. Any other kind of file could make this process wait, or write where the front end may not.
func (e *eventFD) set(from int) error {
	if kind, _ := os.Readlink("/proc/self/fd/" + strconv.Itoa(from)); kind != "anon_inode:[eventfd]" {
		return errors.New("its descriptor is not an eventfd")
	}
	if fd, held := e.fd(); held {
		return unix.Dup3(from, fd, unix.O_CLOEXEC)
	}
	fd, err := unix.FcntlInt(uintptr(from), unix.F_DUPFD_CLOEXEC, 0)
	if err == nil {
		e.number.Store(int32(fd) + 1)
	}
	return err
}

// signal waits if the front end has filled the counter and made it blocking. So it must not be a raw system call.
func (e *eventFD) signal() {
	if fd, held := e.fd(); held {
		_, _ = unix.Write(fd, []byte{1, 7: 0}) // it fails only if the counter is full, which is a signal already
	}
}

// empty lets a signal that waits go on.
func (e *eventFD) empty() {
	if fd, held := e.fd(); held {
		_, _ = unix.Preadv2(fd, [][]byte{make([]byte, 8)}, -1, unix.RWF_NOWAIT)
	}
}

func (e *eventFD) close() {
	if fd, held := e.fd(); held {
		_ = unix.Close(fd)
	}
}
