package gate

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// No caller gets the last of the process's descriptors: this share, up to maxForFiles. Serving the others needs files.
const filesShare, maxForFiles = 8, 512

// descriptorLimit can be changed while a daemon runs.
func descriptorLimit() uint64 {
	var descriptors unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors) // fails only for an unknown resource
	return descriptors.Cur
}

// sparing turns away the connections that would take a descriptor which is kept for files.
type sparing struct{ net.Listener }

func (l sparing) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		var inUse uint64 // at least: the kernel gives out the lowest number that is free
		withDescriptor(conn, func(fd uintptr) { inUse = uint64(fd) })
		if limit := descriptorLimit(); inUse < limit-min(limit/filesShare, maxForFiles) {
			return conn, nil
		}
		conn.Close()
	}
}

// withDescriptor calls use, if a connection is an open socket.
func withDescriptor(conn net.Conn, use func(fd uintptr)) {
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(use) // fails only if the connection is closed
		}
	}
}
