package vfs

import (
	"errors"
	"syscall"
)

// NoRoom reports whether an operation failed because the disk, or the user's quota, is full.
func NoRoom(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
