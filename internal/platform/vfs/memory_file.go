package vfs

import (
	"os"

	"golang.org/x/sys/unix"
)

// MemoryFile makes an empty file that is on no disk, and ends with its last descriptor. The name shows only in /proc and in errors.
func MemoryFile(name string) (*os.File, error) {
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return os.NewFile(uintptr(fd), name), nil
}
