package disks

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/disk/vhostuser"
	"swarmboot/internal/node/datadir"
	"swarmboot/internal/node/life"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
)

// CheckDataPath refuses a data folder whose path is too long for the disks' sockets.
func CheckDataPath(data string) error {
	return nodeapi.CheckSocketPath(filepath.Join(data, datadir.SocketFolder, life.NewName()+".sock"))
}

// socket returns a disk's path for NBD. No other disk ever has that path, because a QEMU that outlived its disk keeps reconnecting, and
// would write to whatever it found. A kept disk has another, since QEMU spins on a disk that has become read-only.
func (t *Table) socket(record records.VM, slot int) string {
	return t.socketPath(record, slot, ".sock", ".kept")
}

// vhostUserSocket is like socket.
func (t *Table) vhostUserSocket(record records.VM, slot int) string {
	return t.socketPath(record, slot, ".vblk", ".vkpt")
}

// socketPath puts a further disk's slot in the last two letters. All paths are equally long, so a data folder that fits one fits all.
func (t *Table) socketPath(record records.VM, slot int, suffix, keptSuffix string) string {
	if inFolder(record) {
		name := "disk"
		if slot > 0 {
			name += "." + record.Disks[slot-1].Name
		}
		return filepath.Join(t.socketFolder(record), name+suffix)
	}
	if record.Kept {
		suffix = keptSuffix
	}
	if slot > 0 {
		suffix = fmt.Sprintf("%.3s%02d", suffix, slot)
	}
	return t.dir.Path(datadir.SocketFolder, record.Socket+suffix)
}

// sockets are a VM's listeners: for each slot that of NBD, and then that of vhost-user. A refused VM has none.
type sockets []*datadir.Listener

func (t *Table) listen(record records.VM) (s sockets, err error) {
	open := func(path string) (*datadir.Listener, error) {
		return datadir.ListenRenewably(path, func() (net.Listener, error) {
			return t.config.Sockets.Listen(path, func() (net.Listener, error) { return t.listenAt(path, record) })
		})
	}
	for slot := range record.All() {
		for _, path := range []string{t.socket(record, slot), t.vhostUserSocket(record, slot)} {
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

// listenAt lets in a disk's user too, who must be able to commit it even if its socket has another owner.
func (t *Table) listenAt(path string, record records.VM) (net.Listener, error) {
	if inFolder(record) {
		return t.listenInFolder(path)
	}
	if record.Owner == nil || record.User == nil || *record.User == 0 || *record.User == record.Owner.UID {
		return t.dir.Listen(path, cmp.Or(record.Owner, t.config.Controllers))
	}
	listener, err := t.dir.Listen(path, &nodeapi.Owner{UID: -1, GID: -1})
	if err != nil {
		return nil, err
	}
	return nodeapi.Share(listener, path, *record.Owner, *record.User, t.log.With("vm", record.Name))
}

// lost reports whether someone has deleted a socket's file.
func (s sockets) lost() bool { return slices.ContainsFunc(s, (*datadir.Listener).Lost) }

// renew listens again where a socket is lost.
func (s sockets) renew() (err error) {
	for _, listener := range s {
		err = errors.Join(err, listener.Renew())
	}
	return err
}

// leaveFiles has Close leave the sockets' files. On a full host, another program could otherwise take the inodes that the next run needs.
func (s sockets) leaveFiles() {
	for _, listener := range s {
		listener.LeaveFile()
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
