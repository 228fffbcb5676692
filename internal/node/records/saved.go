package records

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// SavedGuest notes that a guest's memory has been saved, and counts on its disk. libvirt's hook keeps these notes itself, since the node
// may be down by the time that a save ends. They lie in the VM's folder, and so end with the disk. Each is a symbolic link with a short
// text for its target, which takes no block and so fits on a full device. None is ever followed.
type SavedGuest struct {
	vms                         *VMs
	saved, restoring, inherited string
}

// Save is the one that matches a disk.
type Save struct {
	Stamp string // which the save's file holds too; see package libvirt
	Began time.Time
	Ended time.Time
}

// SavedGuest touches no file.
func (s *VMs) SavedGuest(name string) SavedGuest {
	in := func(note string) string { return filepath.Join(s.dir, name, note) }
	return SavedGuest{s, in("saved"), in("restoring"), in("inherited")}
}

// Saved reports whether the guest is saved, and by which save.
func (g SavedGuest) Saved() (_ Save, saved bool, _ error) {
	text, began, saved, err := readNote(g.saved)
	if !saved {
		return Save{}, false, err
	} else if text == "" { // 0.6.0 noted only the time, so no file has this stamp until an operator vouches for one
		return Save{fmt.Sprint(began.UnixMilli()), began, began}, true, nil
	}
	end, stamp, _ := strings.Cut(text, " ")
	nanoseconds, err := strconv.ParseInt(end, 10, 64)
	return Save{stamp, began, time.Unix(0, nanoseconds)}, true, err
}

// Inherited returns the stamp that the domain already had when it last started, or "".
func (g SavedGuest) Inherited() (string, error) {
	stamp, _, _, err := readNote(g.inherited)
	return stamp, err
}

// NoteInherited takes "" for none.
func (g SavedGuest) NoteInherited(stamp string) error {
	if was, err := g.Inherited(); err != nil || was == stamp {
		return err
	} else if stamp == "" {
		return removeNote(g.inherited)
	}
	return g.note(g.inherited, stamp, time.Now())
}

// Restoring reports whether the start that is under way is a restore.
func (g SavedGuest) Restoring() (bool, error) {
	_, _, noted, err := readNote(g.restoring)
	return noted, err
}

// NoteSave is durable.
func (g SavedGuest) NoteSave(save Save) error {
	return g.note(g.saved, fmt.Sprint(save.Ended.UnixNano(), " ", save.Stamp), save.Began)
}

// BeginRestore holds until EndRestore or Forget.
func (g SavedGuest) BeginRestore() error { return g.note(g.restoring, "yes", time.Now()) }

// EndRestore leaves the guest saved.
func (g SavedGuest) EndRestore() error { return removeNote(g.restoring) }

// Forget is for a guest that runs again. It is durable, since the disk then moves on from the saved memory.
func (g SavedGuest) Forget() error {
	return errors.Join(removeNote(g.restoring), removeNote(g.saved), g.vms.disk.SyncDir(filepath.Dir(g.saved)))
}

// note follows no link at the path, since root calls it in a folder of the node's user.
func (g SavedGuest) note(path, text string, at time.Time) error {
	if err := removeNote(path); err != nil {
		return err
	} else if err := os.Symlink(text, path); err != nil {
		return err
	}
	when := unix.NsecToTimeval(at.UnixNano())
	return errors.Join(unix.Lutimes(path, []unix.Timeval{when, when}), g.vms.disk.SyncDir(filepath.Dir(path)))
}

// readNote finds none for a user who may not enter the folder, and so has made none. A note of 0.6.0 is an empty file, and has no text.
func readNote(path string) (text string, at time.Time, noted bool, err error) {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return "", at, false, nil
	} else if err != nil {
		return "", at, false, err
	}
	if !info.Mode().IsRegular() {
		text, err = os.Readlink(path)
	}
	return text, info.ModTime(), err == nil, err
}

func removeNote(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
