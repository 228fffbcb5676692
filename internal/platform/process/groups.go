package process

import (
	"errors"
	"fmt"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// PeerGroups lists the groups that the process which dialled a Unix socket then had.
func PeerGroups(conn net.Conn) (groups []int, _ error) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return nil, fmt.Errorf("%T is not a Unix socket", conn)
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	closed := raw.Control(func(fd uintptr) { groups, err = groupsAt(fd) })
	return groups, errors.Join(closed, err)
}

func groupsAt(socket uintptr) ([]int, error) {
	peer, err := unix.GetsockoptUcred(int(socket), unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return nil, err
	}
	const gidSize = 4
	for size := uint32(64 * gidSize); ; { // if that is too little, the kernel sets it to what is needed
		further := make([]uint32, size/gidSize)
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, socket, unix.SOL_SOCKET, unix.SO_PEERGROUPS,
			uintptr(unsafe.Pointer(&further[0])), uintptr(unsafe.Pointer(&size)), 0)
		if errno == unix.ERANGE {
			continue
		} else if errno != 0 {
			return nil, errno
		}
		groups := []int{int(peer.Gid)}
		for _, gid := range further[:size/gidSize] {
			groups = append(groups, int(gid))
		}
		return groups, nil
	}
}
