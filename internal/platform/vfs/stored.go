package vfs

import (
	"bytes"
	"hash/crc32"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// storedWindow is a multiple of any device's block, and Go aligns a buffer of that size as O_DIRECT needs.
const storedWindow = 256 << 10

// Stored first compares the bytes with a direct read, which leaves alone any that only memory has. Some file systems serve such a read
// from memory, as btrfs does with compressed data. So it then drops the file's pages, and reads the bytes once more.
func (f *osFile) Stored(off, length int64) bool {
	direct, err := os.OpenFile(f.Name(), os.O_RDONLY|unix.O_DIRECT, 0)
	if err != nil {
		return false
	}
	defer direct.Close()
	before, after := crc32.NewIEEE(), crc32.NewIEEE()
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
		_, _ = before.Write(want) // never fails
	}
	if f.control(func(fd int) error { return unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED) }) != nil {
		return false
	}
	_, err = io.CopyBuffer(after, io.NewSectionReader(f, start, end-start), inMemory)
	return err == nil && after.Sum32() == before.Sum32()
}

// Uncache has the next read of a synced file come from the device, as far as the kernel allows.
func Uncache(path string) {
	if file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0); err == nil {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
		file.Close()
	}
}
