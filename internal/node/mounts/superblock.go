package mounts

import "golang.org/x/sys/unix"

const virtualDevices = "/sys/devices/virtual/"

// superblocks has a folder for each FUSE file system that the kernel has in memory, named after its device. Any user can look there.
const superblocks = virtualDevices + "bdi/"

// superblockOf tells a device's file system from later ones that get the same number. It is 0 if there is none, or /sys is hidden.
func superblockOf(device string) uint64 {
	var folder unix.Stat_t
	_ = unix.Stat(superblocks+device, &folder) // the inode stays 0
	return folder.Ino
}

// InSight reports whether this process can see the mount's end in /sys. It looks for the folder above superblocks,
// since on a host with no disks that one goes with the last file.
func (m Mount) InSight() bool {
	return m.Superblock != 0 && unix.Access(virtualDevices, unix.F_OK) == nil
}

// Lasts reports whether the kernel may still have pages of the file. Only /sys can show that it has none.
func (m Mount) Lasts() bool {
	return m.Holder.MayBeOfThisBoot() && (!m.InSight() || superblockOf(m.Device) == m.Superblock)
}
