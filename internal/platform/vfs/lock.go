package vfs

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// ErrLocked means that someone else holds a lock.
var ErrLocked = errors.New("in use")

// LockMode says whether others may hold a lock too.
type LockMode int

// The modes.
const (
	Shared    LockMode = unix.LOCK_SH
	Exclusive LockMode = unix.LOCK_EX
)

// TryLock opens a path on the machine's file system with the flags of os.OpenFile, and locks it without waiting.
// The lock on a folder is the safer kind, since a file can be deleted or replaced under its holder.
func TryLock(path string, flag int, mode LockMode) (release func(), err error) {
	file, err := os.OpenFile(path, flag, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), int(mode)|unix.LOCK_NB); err != nil {
		file.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, ErrLocked
		}
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return func() {
		// Closing is not enough while a child process that is being started shares the descriptor.
		_ = unix.Flock(int(file.Fd()), unix.LOCK_UN)
		file.Close()
	}, nil
}
