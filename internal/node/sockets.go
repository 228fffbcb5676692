package node

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/disk/vhostuser"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
)

const socketFolder = "nbd"

// socket is a disk's path for NBD, which no other disk ever has: a QEMU that outlived its disk keeps reconnecting, and
// would write to whatever it found. A kept disk has another, since QEMU spins on a disk that has become read-only.
func (n *Node) socket(record records.VM) string {
	if record.Kept {
		return n.path(socketFolder, record.Socket+".kept")
	}
	return n.path(socketFolder, record.Socket+".sock")
}

// vhostUserSocket is like socket, and as long, so that any data folder that fits one fits both.
func (n *Node) vhostUserSocket(record records.VM) string {
	if record.Kept {
		return n.path(socketFolder, record.Socket+".vkpt")
	}
	return n.path(socketFolder, record.Socket+".vblk")
}

// sockets are a disk's listeners, one for each front end. A refused disk has neither.
type sockets struct{ nbd, vhostUser *renewableListener }

func (n *Node) listen(record records.VM) (s sockets, err error) {
	open := func(path string) (*renewableListener, error) {
		return listenRenewably(path, func() (net.Listener, error) {
			return n.config.Sockets.Listen(path, func() (net.Listener, error) {
				return n.listenFor(path, cmp.Or(record.Owner, n.config.Controllers))
			})
		})
	}
	s.nbd, err = open(n.socket(record))
	if err != nil {
		return sockets{}, err
	}
	s.vhostUser, err = open(n.vhostUserSocket(record))
	if err != nil {
		s.nbd.Close()
		return sockets{}, err
	}
	return s, nil
}

// listenFor opens a socket in the data folder. The owner is nil for the node's user.
func (n *Node) listenFor(path string, owner *nodeapi.Owner) (listener net.Listener, err error) {
	if err := os.Mkdir(n.path(socketFolder), 0o711); err != nil && !errors.Is(err, os.ErrExist) { // a cleaner may take it with the sockets
		return nil, err
	}
	if owner != nil {
		if err := letThrough(n.path(), n.path(socketFolder)); err != nil {
			return nil, err
		}
	}
	err = n.reserve.Do(func() error {
		return n.precedence.Do(func() (err error) {
			listener, err = nodeapi.Listen(path, owner)
			return err
		})
	})
	return listener, err
}

// lost reports whether someone has deleted a socket's file.
func (s sockets) lost() bool { return s.nbd != nil && (s.nbd.lost() || s.vhostUser.lost()) }

// renew listens again where a socket is lost.
func (s sockets) renew() error {
	if s.nbd == nil {
		return nil
	}
	return errors.Join(s.nbd.renew(), s.vhostUser.renew())
}

// leaveFiles keeps the sockets' inodes for the next run, since another program may take any that is free meanwhile.
func (s sockets) leaveFiles() {
	if s.nbd != nil {
		s.nbd.leaveFile()
		s.vhostUser.leaveFile()
	}
}

// Close is for sockets that were never served.
func (s sockets) Close() error { return errors.Join(s.nbd.Close(), s.vhostUser.Close()) }

// serve hands the sockets over to their front ends.
func (s sockets) serve(d *device.Device) io.Closer {
	return servers{nbd.Serve(s.nbd, d), vhostuser.Serve(s.vhostUser, d)}
}

type servers struct{ nbd, vhostUser *device.Server }

func (s servers) Close() error { return errors.Join(s.nbd.Close(), s.vhostUser.Close()) }
