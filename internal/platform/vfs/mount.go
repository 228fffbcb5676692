package vfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// ErrMountingHidden is for unsynced writes that were made while Mounting could tell, and are found while HidesMounting.
var ErrMountingHidden = errors.New("this node cannot see /sys, so it cannot tell whether writes that were never synced are still there; let it see /sys, and restart it")

// listedInSysfs names the kinds of file system that have a folder in /sys/fs while they are mounted.
var listedInSysfs = map[uint32]string{unix.EXT4_SUPER_MAGIC: "ext4", unix.XFS_SUPER_MAGIC: "xfs", unix.F2FS_SUPER_MAGIC: "f2fs"}

// Mounting goes by that folder: sysfs does not reuse an inode's number.
// A mount's own ID would not do, since systemd gives each run of a service a mount namespace.
func (osFS) Mounting(path string) string {
	var system unix.Statfs_t
	var file, entry unix.Stat_t
	if unix.Statfs(path, &system) != nil || unix.Stat(path, &file) != nil {
		return ""
	}
	if system.Type == unix.TMPFS_MAGIC { // it loses all or nothing
		return "tmpfs"
	}
	kind, listed := listedInSysfs[uint32(system.Type)]
	if !listed {
		return ""
	}
	device := deviceName(unix.Major(file.Dev), unix.Minor(file.Dev))
	if device == "" || unix.Stat(filepath.Join("/sys/fs", kind, device), &entry) != nil {
		return ""
	}
	return fmt.Sprint(kind, "-", entry.Ino)
}

func (f osFS) HidesMounting(path string) bool {
	var system unix.Statfs_t
	return unix.Statfs(path, &system) == nil && listedInSysfs[uint32(system.Type)] != "" && f.Mounting(path) == ""
}

// deviceName asks in two places, since a container may mask either. It is "" if neither says.
func deviceName(major, minor uint32) string {
	if link, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", major, minor)); err == nil {
		return filepath.Base(link)
	}
	var partitions []byte
	_ = AwaitDescriptor(func() (err error) {
		partitions, err = os.ReadFile("/proc/partitions")
		return err
	})
	for line := range strings.Lines(string(partitions)) {
		var listed struct{ major, minor uint32 }
		var blocks int64
		var name string
		if _, err := fmt.Sscan(line, &listed.major, &listed.minor, &blocks, &name); err == nil && listed.major == major && listed.minor == minor {
			return name
		}
	}
	return ""
}
