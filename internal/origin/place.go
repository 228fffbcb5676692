package origin

import (
	"crypto/rand"
	"fmt"

	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/vfs"
)

// placeOf tells a file or a folder from a copy of it.
func (o *Origin) placeOf(path string) string {
	if o.disk != vfs.OS {
		return ""
	}
	var info unix.Stat_t
	if unix.Stat(path, &info) != nil {
		return rand.Text() // that makes it a copy, which is safe
	}
	return fmt.Sprint(info.Ino, "@", incarnationOf(path))
}

// incarnationOf tells a file from an earlier one with its inode's number, if the file system can.
func incarnationOf(path string) string {
	var info unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &info) == nil && info.Mask&unix.STATX_BTIME != 0 {
		return fmt.Sprintf("%d.%09d", info.Btime.Sec, info.Btime.Nsec)
	}
	if handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW); err == nil { // it has the inode's generation
		return fmt.Sprintf("%x", handle.Bytes())
	}
	return ""
}
