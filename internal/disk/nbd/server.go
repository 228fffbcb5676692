// Package nbd serves a device over the Network Block Device protocol, and has a client for it.
package nbd

import (
	"net"

	"swarmboot/internal/disk/device"
)

// Serve starts serving d on l, which must yield real sockets, and takes l over. Clients ask for d by its name or by the empty one.
// An error of the disk that matches ENOSPC, EDQUOT or EFBIG reaches them as ENOSPC, and any other as EIO.
func Serve(l net.Listener, d *device.Device) *device.Server {
	return d.Serve(l, device.FrontEnd{Name: "nbd", Open: open})
}

// open negotiates with peer, and closes it in favour of the returned connection's socket.
func open(s *device.Session, peer net.Conn) (device.Connection, error) {
	agreed, err := negotiate(peer, export{s.Name(), s.Size(), s.ReadOnly()})
	if err != nil {
		return nil, err
	}
	defer peer.Close()
	socket, err := newSocket(peer)
	if err != nil {
		return nil, err
	}
	return newConnection(s, socket, agreed), nil
}
