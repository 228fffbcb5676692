package mounts

import (
	"errors"

	"golang.org/x/sys/unix"
)

// superblocks has a folder for each FUSE file system that the kernel has in memory, named after its device. Any user can look there.
const superblocks = "/sys/devices/virtual/bdi/"

// superblockOf tells a device's file system from later ones that get the same number. It is 0 if there is none, or /sys is hidden.
func superblockOf(device string) uint64 {
	var folder unix.Stat_t
	_ = unix.Stat(superblocks+device, &folder) // the inode stays 0
	return folder.Ino
}

// lasts reports whether the kernel may still have pages of the file. Only /sys shows that for a file that has lost its servers,
// so without /sys a mount lasts as long as they do.
func (m Mount) lasts() bool {
	switch {
	case !m.Holder.MayBeOfThisBoot():
		return false
	case m.Superblock != 0 && superblockOf("") != 0:
		return superblockOf(m.Device) == m.Superblock
	default:
		return m.Holder.OutOfSight() || !errors.Is(unix.Kill(-m.Holder.PID, 0), unix.ESRCH)
	}
}
