// Package datadir is a node's data folder: its lock, its sockets, and the division of its space.
//
// When the disk is full, records and sockets come first, since a disk that cannot be detached can never free its space.
// They draw on a reserve. Guests' writes come next, and the cache, which can be fetched again, gives way to both.
package datadir

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"swarmboot/internal/disk/overlay"
	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/swarm/cache"
)

// SocketFolder is the folder of the disks' sockets.
const SocketFolder = "nbd"

// Dir is a data folder that this process has locked.
type Dir struct {
	// Files is the file system for the VMs' files and the node's records. When the disk is full, it takes space from the cache.
	Files vfs.FS
	// Precedence is how Files takes that space. The cache must be opened with it.
	Precedence cache.Precedence
	// Reserve holds space back for the node's records and sockets, and VMReserve for the VMs' records.
	// They are one reserve, unless the VMs have a file system of their own.
	Reserve, VMReserve *records.Reserve
	// GuestRoom is the space that overlays can grow into, which includes what the cache would give up.
	GuestRoom *overlay.Room

	root       string
	unlock     []func()
	cacheApart atomic.Bool  // the cache has a file system of its own
	guestBytes atomic.Int64 // GuestRoom's free bytes at the latest probe
}

// Open makes a data folder if there is none, and keeps other nodes out of it until Close. The path must be absolute.
func Open(root string, files vfs.FS) (*Dir, error) {
	d := &Dir{root: root}
	d.Files, d.GuestRoom = newVMFiles(files, &d.Precedence), overlay.NewRoom(d.spaceForGuests)
	if err := d.lock(); err != nil {
		d.Close()
		return nil, err
	}
	d.openReserves()
	return d, nil
}

// Close lets another node use the folder.
func (d *Dir) Close() {
	for _, unlock := range slices.Backward(d.unlock) {
		unlock()
	}
}

// Path returns the path of something in the folder, or with no names that of the folder itself.
func (d *Dir) Path(names ...string) string { return filepath.Join(d.root, filepath.Join(names...)) }

func (d *Dir) lock() error {
	if err := makeFolder(d.Path(SocketFolder)); err != nil {
		return err
	}
	if err := d.holdLock(vfs.TryClaim(d.Path())); err != nil { // a store in the same folder takes TryLock
		return err
	}
	return d.holdLock(vfs.TryLock(d.Path("lock"), os.O_RDWR|os.O_CREATE, vfs.Exclusive)) // earlier releases lock only this file
}

func (d *Dir) holdLock(unlock func(), err error) error {
	if errors.Is(err, vfs.ErrLocked) {
		return fmt.Errorf("another node is already running on the data folder %s", d.root)
	} else if err != nil {
		return err
	}
	d.unlock = append(d.unlock, unlock)
	return nil
}

// openReserves holds room back on each file system that has records.
func (d *Dir) openReserves() {
	d.Reserve = records.OpenReserve(vfs.OS, d.Path("reserve"))
	d.VMReserve = d.Reserve
	var data, vms unix.Stat_t
	if unix.Stat(d.Path(), &data) == nil && unix.Stat(d.Path("vms"), &vms) == nil && data.Dev != vms.Dev {
		d.VMReserve = records.OpenReserve(vfs.OS, d.Path("vms", ".reserve"))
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
