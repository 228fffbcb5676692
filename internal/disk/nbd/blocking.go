package nbd

import (
	"context"
	"errors"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// DialBlocking is Dial for a process whose callers each have a thread anyway. They wait for replies in the kernel, and not in
// Go's poller, which saves a switch of threads on each. Its Close says no goodbye.
func DialBlocking(ctx context.Context, uri string) (*Client, error) {
	polled, err := Dial(ctx, uri)
	if err != nil {
		return nil, err
	}
	defer polled.conn.Close()
	raw, err := polled.conn.(*net.UnixConn).SyscallConn()
	if err != nil {
		return nil, err
	}
	var fd int
	closed := raw.Control(func(original uintptr) {
		err = unix.SetNonblock(int(original), false)
		if err == nil {
			fd, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
		}
	})
	if err := errors.Join(closed, err); err != nil {
		return nil, err
	}
	return newClient(blockingConn{os.NewFile(uintptr(fd), uri)}, polled.offer), nil
}

type blockingConn struct{ *os.File }

func (blockingConn) LocalAddr() net.Addr  { return new(net.UnixAddr) }
func (blockingConn) RemoteAddr() net.Addr { return new(net.UnixAddr) }

// Close shuts the socket down first, since nothing else wakes a thread that waits on it.
func (c blockingConn) Close() error {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_RDWR) }) // it may be closed already
	}
	return c.File.Close()
}
