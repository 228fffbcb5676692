package records

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
	"time"

	"swarmboot/internal/platform/vfs"
)

// guestTimeout bounds how long a guest's new file waits for the node to use what it has freed.
const guestTimeout = time.Second

// ForGuests returns a view of disk for the files that guests' requests make. A new file there cannot take an inode
// that the node has just freed for a record, or that the node's half of the reserve is short of.
func (r *Reserve) ForGuests(disk vfs.FS) vfs.FS { return guestFiles{disk, r} }

type guestFiles struct {
	vfs.FS
	reserve *Reserve
}

func (g guestFiles) OpenFile(path string, flag int, perm fs.FileMode) (vfs.File, error) {
	if flag&os.O_CREATE != 0 {
		if err := g.giveWay(path); err != nil {
			return nil, err
		}
	}
	return g.FS.OpenFile(path, flag, perm)
}

func (g guestFiles) MkdirAll(path string, perm fs.FileMode) error {
	if err := g.giveWay(path); err != nil {
		return err
	}
	return g.FS.MkdirAll(path, perm)
}

// giveWay first refills the node's half of the reserve. If that fails for lack of an inode, it refuses a path that does not exist,
// since creating the file could take an inode that the node frees a moment later.
func (g guestFiles) giveWay(path string) error {
	err := g.reserve.refillTo(nodesParts)
	for began := time.Now(); errors.Is(err, errSpending) && time.Since(began) < guestTimeout; err = g.reserve.refillTo(nodesParts) {
		time.Sleep(time.Millisecond)
	}
	if !errors.Is(err, errNoFile) || !vfs.NoRoom(err) {
		return nil
	}
	if _, err := g.Stat(path); err == nil {
		return nil
	}
	return &fs.PathError{Op: "create", Path: path, Err: syscall.ENOSPC}
}
