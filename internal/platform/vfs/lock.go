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

// TryClaim keeps other claimants out of a folder, and has no bearing on TryLock. A folder takes only read locks,
// so each claimant takes one and then looks for another's. Of two that come at once, both may be refused.
func TryClaim(folder string) (release func(), err error) {
	file, err := os.Open(folder)
	if err != nil {
		return nil, err
	}
	release = func() {
		_ = unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}) // as in TryLock
		file.Close()
	}
	rival := unix.Flock_t{Type: unix.F_WRLCK}
	err = errors.Join(unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}),
		unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &rival))
	if err == nil && rival.Type != unix.F_UNLCK {
		err = ErrLocked
	}
	if err != nil {
		release()
		return nil, fmt.Errorf("lock %s: %w", folder, err)
	}
	return release, nil
}
