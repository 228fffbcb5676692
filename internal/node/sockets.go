package node

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/disk/vhostuser"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
)

const socketFolder = "nbd"

// socket is a disk's path for NBD, which no other disk ever has: a QEMU that outlived its disk keeps reconnecting, and
// would write to whatever it found. A kept disk has another, since QEMU spins on a disk that has become read-only.
func (n *Node) socket(record records.VM, slot int) string {
	return n.socketPath(record, slot, ".sock", ".kept")
}

// vhostUserSocket is like socket.
func (n *Node) vhostUserSocket(record records.VM, slot int) string {
	return n.socketPath(record, slot, ".vblk", ".vkpt")
}

// socketPath puts a further disk's slot in the last two letters. All paths are equally long, so a data folder that fits one fits all.
func (n *Node) socketPath(record records.VM, slot int, suffix, keptSuffix string) string {
	if record.Kept {
		suffix = keptSuffix
	}
	if slot > 0 {
		suffix = fmt.Sprintf("%.3s%02d", suffix, slot)
	}
	return n.path(socketFolder, record.Socket+suffix)
}

// sockets are a VM's listeners: for each slot that of NBD, and then that of vhost-user. A refused VM has none.
type sockets []*renewableListener

func (n *Node) listen(record records.VM) (s sockets, err error) {
	open := func(path string) (*renewableListener, error) {
		return listenRenewably(path, func() (net.Listener, error) {
			return n.config.Sockets.Listen(path, func() (net.Listener, error) {
				return n.listenFor(path, cmp.Or(record.Owner, n.config.Controllers))
			})
		})
	}
	for slot := range record.All() {
		for _, path := range []string{n.socket(record, slot), n.vhostUserSocket(record, slot)} {
			listener, err := open(path)
			if err != nil {
				s.Close()
				return nil, err
			}
			s = append(s, listener)
		}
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
func (s sockets) lost() bool { return slices.ContainsFunc(s, (*renewableListener).lost) }

// renew listens again where a socket is lost.
func (s sockets) renew() (err error) {
	for _, listener := range s {
		err = errors.Join(err, listener.renew())
	}
	return err
}

// leaveFiles keeps the sockets' inodes for the next run, since another program may take any that is free meanwhile.
func (s sockets) leaveFiles() {
	for _, listener := range s {
		listener.leaveFile()
	}
}

// Close is for sockets that were never served.
func (s sockets) Close() error { return closeAll(s) }

// serve hands the sockets over to their front ends, given each slot's device.
func (s sockets) serve(devices []*device.Device) io.Closer {
	var all servers
	for slot, d := range devices {
		all = append(all, nbd.Serve(s[2*slot], d), vhostuser.Serve(s[2*slot+1], d))
	}
	return all
}

type servers []*device.Server

func (s servers) Close() error { return closeAll(s) }

func closeAll[T io.Closer](all []T) (err error) {
	for _, closer := range all {
		err = errors.Join(err, closer.Close())
	}
	return err
}
