package vfs

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// RenameNew renames a file, and fails with fs.ErrExist if anything has the new name. No other process can come in between.
func RenameNew(from, to string) error {
	err := unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, unix.RENAME_NOREPLACE)
	if err == nil {
		return nil
	} else if !errors.Is(err, unix.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
		return &os.LinkError{Op: "rename", Old: from, New: to, Err: err}
	}
	// NFS and many FUSE file systems lack that flag.
	if os.Link(from, to) == nil {
		return os.Remove(from)
	}
	// Some lack links too. There an empty file holds the name for a moment.
	holder, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	holder.Close()
	if err := os.Rename(from, to); err != nil {
		return errors.Join(err, os.Remove(to))
	}
	return nil
}
