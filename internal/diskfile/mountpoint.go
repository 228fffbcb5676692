package diskfile

import (
	"errors"
	"io/fs"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// A mount point is what shows after a restart of the host, and in a mount namespace that is older than the file. Nobody must take it for
// the disk, and it names the disk's socket, so that its path stays that disk's.
//
// Root mounts on a symbolic link that leads nowhere, and through which nothing can be created. Without root, fusermount3 takes only
// a regular file. That has no permissions, and the sticky bit, which no file of a user's has. Root can still write to it, which isWritten shows.
const (
	linkText = "/dev/null/This disk is not mounted here. Its socket is "

	fileText    = "This disk is not mounted here. Its socket is "
	maxFileText = 511 // less than any disk
	lockedMode  = fs.ModeSticky
	openMode    = fs.ModeSticky | 0o600 // fusermount3 opens the file, so it is locked only once it is mounted
)

// makeMountPoint returns a descriptor that reaches the mount point even under its mount.
func makeMountPoint(path, socket string) (point *os.File, err error) {
	if os.Geteuid() == 0 {
		if err := os.Symlink(linkText+socket, path); err != nil {
			return nil, err
		}
		point, err = os.OpenFile(path, unix.O_PATH|unix.O_NOFOLLOW, 0)
	} else {
		point, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, openMode)
		_, _ = point.WriteString(fileText + socket) // on a full device it stays empty, and the mount alone guards the path
	}
	if err != nil {
		return nil, err
	}
	if err := unix.UtimesNanoAt(unix.AT_FDCWD, path, []unix.Timespec{unwritten, unwritten}, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return nil, errors.Join(os.NewSyscallError("utimensat", err), point.Close(), os.Remove(path))
	}
	return point, nil
}

// unwritten is the time of a mount point to which nobody has written: the start of 2000, which every file system can store.
var unwritten = unix.Timespec{Sec: 946684800}

var errBypassed = errors.New("a program that does not see the mount has written to the bare mount point: start its container after the mount")

// isWritten reports whether somebody has written to a mount point.
func isWritten(point *os.File) bool {
	info, err := point.Stat()
	return err == nil && info.Mode().IsRegular() && info.ModTime().Unix() != unwritten.Sec
}

// readMountPoint returns the socket that a bare mount point names. That is "" if a crash has emptied it.
func readMountPoint(path string) (socket string, found bool) {
	if target, err := os.Readlink(path); err == nil {
		return strings.CutPrefix(target, linkText)
	}
	info, err := os.Lstat(path)
	if err != nil || info.Mode()&^0o600 != lockedMode || info.Size() > maxFileText {
		return "", false
	}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrPermission) && os.Chmod(path, lockedMode|0o400) == nil {
		text, err = os.ReadFile(path)
		err = errors.Join(err, os.Chmod(path, lockedMode))
	}
	socket, found = strings.CutPrefix(string(text), fileText)
	return socket, err == nil && (found || len(text) == 0)
}
