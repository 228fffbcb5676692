package records

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// SavedGuest notes that a guest's memory has been saved, and counts on its disk. libvirt's hook keeps these notes itself, since the node
// may be down by the time that a save ends. They lie in the VM's folder, and so end with the disk. They are empty, and
// so fit on a full device.
type SavedGuest struct {
	vms              *VMs
	saved, restoring string
}

// SavedGuest touches no file.
func (s *VMs) SavedGuest(name string) SavedGuest {
	return SavedGuest{s, filepath.Join(s.dir, name, "saved"), filepath.Join(s.dir, name, "restoring")}
}

// Saved reports whether the guest is saved, and when that save began.
func (g SavedGuest) Saved() (began time.Time, _ bool, _ error) { return readNote(g.saved) }

// Restoring reports whether the start that is under way is a restore.
func (g SavedGuest) Restoring() (bool, error) {
	_, noted, err := readNote(g.restoring)
	return noted, err
}

// NoteSave is durable.
func (g SavedGuest) NoteSave(began time.Time) error { return g.note(g.saved, began) }

// BeginRestore holds until EndRestore or Forget.
func (g SavedGuest) BeginRestore() error { return g.note(g.restoring, time.Now()) }

// EndRestore leaves the guest saved.
func (g SavedGuest) EndRestore() error { return removeNote(g.restoring) }

// Forget is for a guest that runs again. It is durable, since the disk then moves on from the saved memory.
func (g SavedGuest) Forget() error {
	return errors.Join(removeNote(g.restoring), removeNote(g.saved), g.vms.disk.SyncDir(filepath.Dir(g.saved)))
}

// note follows no link at the path, since root calls it in a folder of the node's user.
func (g SavedGuest) note(path string, at time.Time) error {
	if err := removeNote(path); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	stamp := unix.NsecToTimeval(at.UnixNano())
	return errors.Join(unix.Futimes(int(file.Fd()), []unix.Timeval{stamp, stamp}), file.Sync(), file.Close(), g.vms.disk.SyncDir(filepath.Dir(path)))
}

// readNote finds none for a user who may not enter the folder, and so has made none.
func readNote(path string) (at time.Time, noted bool, _ error) {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return at, false, nil
	} else if err != nil {
		return at, false, err
	}
	return info.ModTime(), true, nil
}

func removeNote(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
