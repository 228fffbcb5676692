package source

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/process"
)

// A version stands for the bytes of a file or a disk: two that have the same one have the same bytes.
// The empty version stands for nothing.
type version string

// fileVersion extends the kernel's guarantee of proof.go from one publish to the next. It holds only if the kernel once
// said that the file, with this stamp, had no writer.
//
// A stamp proves nothing about a time at which this kernel did not have the file system mounted. Another machine may have
// written the device, a crash may have kept a write and lost its stamp, and two file systems from a reproducible build
// have the same inodes and times. So a version ends with the mount.
func fileVersion(file *os.File, s stamp) version {
	var stat unix.Stat_t
	var system unix.Statfs_t
	if unix.Fstat(int(file.Fd()), &stat) != nil || unix.Fstatfs(int(file.Fd()), &system) != nil {
		return ""
	}
	var mount unix.Stat_t
	if unix.Stat(sysfsFolder(file, system.Type, stat.Dev), &mount) != nil || process.Boot() == "" {
		return ""
	}
	if s.changed.Nsec == 0 { // With times in whole seconds, a clock that is set back repeats a stamp.
		return ""
	}
	return version(fmt.Sprintf("boot %s mount %d volume %x device %d inode %d size %d modified %d.%09d changed %d.%09d", process.Boot(), mount.Ino,
		system.Fsid.Val, stat.Dev, stat.Ino, s.size, s.modified.Sec, s.modified.Nsec, s.changed.Sec, s.changed.Nsec))
}

// mount is the part of a file's version that all files of its file system have.
func (v version) mount() string {
	mount, _, _ := strings.Cut(string(v), " volume ")
	return mount
}

// currentVersion is for comparing with a version that was taken under the kernel's guarantee.
func currentVersion(file *os.File) version {
	s, err := stampOf(file)
	if err != nil {
		return ""
	}
	return fileVersion(file, s)
}

// sysfsFolder returns the folder that the kernel makes for a file system when it mounts it, or "". Its inode number is
// new each time. Unlike a mount's ID, it is the same in every container.
func sysfsFolder(file *os.File, fileSystem int64, device uint64) string {
	if fileSystem == unix.BTRFS_SUPER_MAGIC {
		const btrfsIocFsInfo = 0x8400941f
		var info [1024]byte
		if ioctl(file, btrfsIocFsInfo, unsafe.Pointer(&info)) != nil {
			return ""
		}
		id := info[16:32]
		return fmt.Sprintf("/sys/fs/btrfs/%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
	}
	driver, known := map[int64]string{unix.EXT4_SUPER_MAGIC: "ext4", unix.XFS_SUPER_MAGIC: "xfs", unix.F2FS_SUPER_MAGIC: "f2fs"}[fileSystem]
	link, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(device), unix.Minor(device)))
	if err != nil || !known {
		return ""
	}
	return filepath.Join("/sys/fs", driver, filepath.Base(link))
}

func ioctl(file *os.File, request uintptr, argument unsafe.Pointer) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), request, uintptr(argument)); errno != 0 {
		return errno
	}
	return nil
}

// diskVersion covers how each file under a disk is read, as well as its bytes. It also returns the topmost of those files.
func diskVersion(d disk) (version, *rawFile) {
	switch d := d.(type) {
	case *rawFile:
		if d.version != "" {
			return version(fmt.Sprintf("%d bytes at %d of (%s)", d.size, d.start, d.version)), d
		}
	case *qcow2Disk:
		own, _ := diskVersion(d.file)
		below := version("nothing")
		if d.backing != nil {
			below, _ = diskVersion(d.backing)
		}
		if own != "" && below != "" {
			return "qcow2 in " + own + " over " + below, d.file
		}
	}
	return "", nil
}
