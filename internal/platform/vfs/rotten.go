package vfs

import (
	"errors"
	"syscall"
)

// Rotten reports whether a read has failed because the device or the file system has found damage.
func Rotten(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, syscall.EUCLEAN)
}
