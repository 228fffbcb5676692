package vfs

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Mounting goes by the folder that ext4, XFS and F2FS have in /sys/fs while they are mounted: sysfs does not reuse
// an inode's number. A mount's own ID would not do, since systemd gives each run of a service a mount namespace.
func (osFS) Mounting(path string) string {
	var system unix.Statfs_t
	var file, entry unix.Stat_t
	if unix.Statfs(path, &system) != nil || unix.Stat(path, &file) != nil {
		return ""
	}
	if system.Type == unix.TMPFS_MAGIC { // it loses all or nothing
		return "tmpfs"
	}
	device, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(file.Dev), unix.Minor(file.Dev)))
	if err != nil {
		return ""
	}
	for _, kind := range []string{"ext4", "xfs", "f2fs"} {
		if unix.Stat(filepath.Join("/sys/fs", kind, filepath.Base(device)), &entry) == nil {
			return fmt.Sprint(kind, "-", entry.Ino)
		}
	}
	return ""
}
