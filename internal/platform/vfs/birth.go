package vfs

import (
	"errors"
	"io/fs"
	"time"

	"golang.org/x/sys/unix"
)

// Birth is when a file or folder was made, in nanoseconds since 1970. No copy keeps it, and no program can set it.
// It is 0 if the file system keeps none, or a sandbox forbids asking.
type Birth int64

// Differs reports whether both are known, and are of different files.
func (b Birth) Differs(other Birth) bool { return b != 0 && other != 0 && b != other }

func (osFS) Birth(path string) (Birth, error) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat)
	switch {
	case errors.Is(err, unix.ENOSYS), errors.Is(err, unix.EPERM), err == nil && stat.Mask&unix.STATX_BTIME == 0:
		return 0, nil
	case err != nil:
		return 0, &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	return Birth(time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec)).UnixNano()), nil
}
