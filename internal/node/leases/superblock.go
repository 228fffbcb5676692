package leases

import (
	"errors"

	"golang.org/x/sys/unix"
)

// superblocks has a folder for each FUSE file system that the kernel has in memory, named after its device. Any user can look there.
const superblocks = "/sys/devices/virtual/bdi/"

// superblockOf tells a device's file system from later ones that get the same number. It is 0 if /sys hides that.
func superblockOf(device string) uint64 {
	var folder unix.Stat_t
	_ = unix.Stat(superblocks+device, &folder) // the inode stays 0
	return folder.Ino
}

// binds reports whether the kernel may still have pages of the file. It lets go of a file system only once that is unmounted
// everywhere, and every process has closed and unmapped it. Nothing else shows the end of a user that the server never heard of,
// such as an opener's child. In doubt, a lease binds.
func (l *lease) binds() bool {
	if !l.Server.MayBeOfThisBoot() {
		return false
	}
	var folder unix.Stat_t
	if err := unix.Stat(superblocks+l.Device, &folder); err != nil {
		return !errors.Is(err, unix.ENOENT) || unix.Stat(superblocks, &folder) != nil
	}
	return l.Superblock == 0 || l.Superblock == folder.Ino
}
