package nbd

import (
	"net"
	"time"

	"swarmboot/internal/disk/device"
)

// handshakeTimeout is ample for a starved hypervisor. A silent client then gives up its place.
const handshakeTimeout = 10 * time.Second

// Unwritten is a further name of an export, for as long as nobody has written to it. A client that has only the socket can so tell whether
// a snapshot's memory still belongs with the disk. No VM can have this name.
const Unwritten = "_unwritten"

// Serve starts serving d on l, which must yield real sockets, and takes l over. Clients ask for d by its name or by the empty one.
// An error of the disk that matches ENOSPC, EDQUOT or EFBIG reaches them as ENOSPC, and any other as EIO.
func Serve(l net.Listener, d *device.Device) *device.Server {
	return d.Serve(l, device.FrontEnd{Name: "nbd", Open: open})
}

// open negotiates with peer, and returns a connection that has a socket of its own.
func open(s *device.Session, peer net.Conn) (device.Connection, error) {
	if err := peer.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	agreed, err := negotiate(peer, export{s.Name(), s.Size(), s.ReadOnly(), s.Unwritten})
	if err != nil {
		return nil, err
	}
	var socket *socket
	if err := s.AwaitDescriptors(func() (err error) {
		socket, err = newSocket(peer)
		return err
	}); err != nil {
		return nil, err
	}
	return newConnection(s, peer, socket, agreed), nil
}
