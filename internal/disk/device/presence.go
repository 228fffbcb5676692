package device

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Presence is how much of a client is left on a socket.
type Presence uint8

// A client has hung up unless it is Connected.
const (
	Connected  Presence = iota
	HalfClosed          // it sends no more, but may still take replies
	Closed
)

// PresenceOn asks a socket.
func PresenceOn(fd int) Presence {
	state := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
	_, _ = unix.Poll(state, 0) // a failure reports no event
	switch state[0].Revents {
	case 0:
		return Connected
	case unix.POLLRDHUP:
		return HalfClosed
	}
	return Closed
}

// PresenceOf is PresenceOn for a connection, which must be a socket. One that this process has closed is Closed too.
func PresenceOf(peer net.Conn) Presence {
	socket, ok := peer.(syscall.Conn)
	if !ok {
		return Connected
	}
	presence := Closed
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { presence = PresenceOn(int(fd)) }) // it fails once peer is closed
	}
	return presence
}
