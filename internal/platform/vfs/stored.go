package vfs

import (
	"bytes"
	"os"

	"golang.org/x/sys/unix"
)

// storedWindow is a multiple of any device's block, and Go aligns a buffer of that size as O_DIRECT needs.
const storedWindow = 256 << 10

// Stored believes only XFS. btrfs and ext4 may serve a direct read from memory, even for bytes that the device has refused.
func (f *osFile) Stored(off, length int64) bool {
	var system unix.Statfs_t
	return f.control(func(fd int) error { return unix.Fstatfs(fd, &system) }) == nil && system.Type == unix.XFS_SUPER_MAGIC &&
		f.matchesDirectRead(off, length)
}

// matchesDirectRead leaves the file's pages in memory, since they may be the only copy.
func (f *osFile) matchesDirectRead(off, length int64) bool {
	direct, err := os.OpenFile(f.Name(), os.O_RDONLY|unix.O_DIRECT, 0)
	if err != nil {
		return false
	}
	defer direct.Close()
	inMemory, onDevice := make([]byte, storedWindow), make([]byte, storedWindow)
	start, end := off-off%storedWindow, off+length
	for at := start; at < end; at += storedWindow {
		want := inMemory[:min(storedWindow, end-at)]
		if _, err := f.ReadAt(want, at); err != nil {
			return false
		}
		n, _ := direct.ReadAt(onDevice, at) // it may fail past the file's end, so only the bytes count
		if !bytes.HasPrefix(onDevice[:n], want) {
			return false
		}
	}
	return true
}

// Uncache has the next read of a synced file come from the device, as far as the kernel allows.
func Uncache(path string) {
	if file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0); err == nil {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
		file.Close()
	}
}
