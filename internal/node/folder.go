package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/vfs"
)

func (n *Node) path(names ...string) string {
	return filepath.Join(n.config.Data, filepath.Join(names...))
}

// lockData makes the data folder and keeps other nodes out of it.
func (n *Node) lockData() error {
	if err := makeFolder(n.path(socketFolder)); err != nil {
		return err
	}
	if err := n.holdLock(vfs.TryClaim(n.path())); err != nil { // a store in the same folder takes TryLock
		return err
	}
	return n.holdLock(vfs.TryLock(n.path("lock"), os.O_RDWR|os.O_CREATE, vfs.Exclusive)) // all that earlier releases lock
}

func (n *Node) holdLock(release func(), err error) error {
	if errors.Is(err, vfs.ErrLocked) {
		return fmt.Errorf("another node is already running on the data folder %s", n.config.Data)
	} else if err != nil {
		return err
	}
	n.onClose(func() error { release(); return nil })
	return nil
}

// openReserves holds room back on each file system that has records.
func (n *Node) openReserves() {
	n.reserve = records.OpenReserve(vfs.OS, n.path("reserve"))
	n.vmReserve = n.reserve
	var data, vms unix.Stat_t
	if unix.Stat(n.path(), &data) == nil && unix.Stat(n.path("vms"), &vms) == nil && data.Dev != vms.Dev {
		n.vmReserve = records.OpenReserve(vfs.OS, n.path("vms", ".reserve"))
	}
}

// makeFolder durably makes a folder and its parents. Anyone may pass through them, as a socket's owner must.
func makeFolder(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(path)
	if err := makeFolder(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o711); err != nil {
		return err
	}
	return errors.Join(letThrough(path), vfs.OS.SyncDir(parent))
}

// letThrough lets anyone pass through the node's own folders, whatever umask they were made under.
func letThrough(folders ...string) error {
	for _, folder := range folders {
		info, err := os.Stat(folder)
		if err == nil && info.Mode()&0o111 != 0o111 {
			err = os.Chmod(folder, info.Mode()|0o111)
		}
		if err != nil && !errors.Is(err, os.ErrPermission) { // someone else's folder is theirs to open
			return err
		}
	}
	return nil
}
