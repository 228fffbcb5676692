package vfs

import (
	"bytes"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// storedWindow is a multiple of any device's block, and Go aligns a buffer of that size as O_DIRECT needs.
const storedWindow = 256 << 10

// Stored leaves the file's pages in memory, since they may be the only copy. It believes only XFS's direct reads: btrfs and ext4 may
// serve one from memory, even for bytes that the device has refused.
func (f *osFile) Stored(off, length int64) bool {
	var system unix.Statfs_t
	if f.control(func(fd int) error { return unix.Fstatfs(fd, &system) }) != nil {
		return false
	}
	switch uint32(system.Type) {
	case unix.XFS_SUPER_MAGIC:
		return f.matchesDirectRead(off, length)
	case unix.BTRFS_SUPER_MAGIC:
		return f.matchesClone(off, length)
	}
	return false
}

func (f *osFile) matchesDirectRead(off, length int64) bool {
	direct, err := os.OpenFile(f.Name(), os.O_RDONLY|unix.O_DIRECT, 0)
	if err != nil {
		return false
	}
	defer direct.Close()
	return f.matches(direct, off, length)
}

// matchesClone reads a file with no name that shares f's blocks on the device, and none of its pages. That takes no room for data.
func (f *osFile) matchesClone(off, length int64) bool {
	clone, err := os.OpenFile(filepath.Dir(f.Name()), os.O_RDWR|unix.O_TMPFILE, 0o600)
	if err != nil {
		return false
	}
	defer clone.Close()
	return f.control(func(fd int) error { return unix.IoctlFileClone(int(clone.Fd()), fd) }) == nil && f.matches(clone, off, length)
}

func (f *osFile) matches(device *os.File, off, length int64) bool {
	inMemory, onDevice := make([]byte, storedWindow), make([]byte, storedWindow)
	start, end := off-off%storedWindow, off+length
	for at := start; at < end; at += storedWindow {
		want := inMemory[:min(storedWindow, end-at)]
		if _, err := f.ReadAt(want, at); err != nil {
			return false
		}
		n, _ := device.ReadAt(onDevice, at) // it may fail past the file's end, so only the bytes count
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
