package source

import (
	"context"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/streams"
)

// searchTime ends a search that has met a process whose memory is stuck, as on a dead file server. A sound one takes milliseconds.
const searchTime = 20 * time.Second

// findWriter looks for a writer that no file lease can show. It returns the rest of a sentence about the file, or "" if it finds none.
func (w *watch) findWriter() string {
	// Only a writer can hold such a lock, which shows to every user, container and client of NFS.
	if lock := (unix.Flock_t{Type: unix.F_RDLCK}); unix.FcntlFlock(w.file.Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type == unix.F_WRLCK {
		return "is open for writing under a lock"
	}
	ctx, cancel := context.WithTimeout(context.Background(), searchTime)
	defer cancel()
	path, _ := os.Readlink(descriptorPath(w.file)) // Without /proc, there is no process to compare it with.
	found, _ := streams.Interruptibly(ctx, func() (string, error) {
		if id, found := process.Writer(w.isReachedBy); found {
			return fmt.Sprintf("is open for writing in process %d (%s)", id.PID, printable(id.Name())), nil
		} else if id, found := process.HiddenWriter(path, w.info.ModTime()); found && !w.isDevice() {
			return fmt.Sprintf("seems to be open for writing in another user's process %d (%s)", id.PID, printable(id.Name())), nil
		}
		return "", nil
	})
	return found
}

// isReachedBy reports whether writes to some process's file can change the one that is watched.
func (w *watch) isReachedBy(other *unix.Statx_t) bool {
	own, device := w.info.Sys().(*syscall.Stat_t), unix.Mkdev(other.Dev_major, other.Dev_minor)
	switch {
	case w.deleted != nil && w.deleted.Device == device && w.deleted.Inode == other.Ino:
		return true
	case w.isDevice():
		number := unix.Mkdev(other.Rdev_major, other.Rdev_minor)
		return other.Mode&unix.S_IFMT == unix.S_IFBLK && devicesOverlap(own.Rdev, number) && isOpenedToWrite(number)
	case w.fileSystem == unix.OVERLAYFS_SUPER_MAGIC: // A file in a layer has another device, and may lack the inode's high bits.
		return uint32(other.Ino) == uint32(own.Ino) && (device == own.Dev || other.Ctime == w.before.changed)
	}
	return device == own.Dev && other.Ino == own.Ino
}

// isOpenedToWrite is false for a device that takes no writes, and for an NBD device, which its own server holds open as a writer would.
func isOpenedToWrite(number uint64) bool {
	device, _ := folderOfNumber(number) // A device that has just gone has no attributes.
	return attribute(device, "ro") == "0" && attribute(device, "pid") == ""
}
