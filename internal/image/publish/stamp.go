package publish

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// longestWrite is how long one call of write may take, for at most 2 GiB.
const longestWrite = 10 * time.Minute

// A stamp moves with every write. A writer can put the time of modification back, but not the time of change.
type stamp struct {
	size              int64
	modified, changed unix.Timespec
}

func stampOf(file *os.File) (stamp, error) {
	var stat unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &stat)
	return stamp{size: stat.Size, modified: stat.Mtim, changed: stat.Ctim}, err
}

// watch has the input fail in the end if a file has changed. It returns what to read the file through.
func (in *input) watch(file *os.File, info fs.FileInfo, mayHaveWriter bool) (io.ReaderAt, error) {
	before, err := stampOf(file)
	if err != nil {
		return nil, err
	}
	in.checks = append(in.checks, func(int64) error {
		after, err := stampOf(file)
		if err == nil && after != before {
			return changed(file.Name())
		}
		return err
	})
	// A write moves the times only as it begins, so one may be under way.
	midWrite := mayHaveWriter && time.Since(time.Unix(before.changed.Unix())) < longestWrite
	// A device's times are only those of one node. And a store through a mapping moves no time if its page is never cleaned:
	// on tmpfs, and on an overlay that is volatile or on tmpfs.
	if fileSystem := fileSystemOf(file); !midWrite && info.Mode().IsRegular() && fileSystem != unix.OVERLAYFS_SUPER_MAGIC && fileSystem != unix.TMPFS_MAGIC {
		return file, nil
	}
	first, err := in.sum(file, info)
	in.checks = append(in.checks, func(int64) error {
		if midWrite { // cached pages would hide a direct write until it ends
			_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
		}
		last, err := in.sum(file, info)
		if err == nil && (last.size != first.size || !maps.Equal(last.sums, first.sums)) {
			return changed(file.Name())
		}
		return err
	})
	return first, err
}

func fileSystemOf(file *os.File) int64 {
	var fileSystem unix.Statfs_t
	_ = unix.Fstatfs(int(file.Fd()), &fileSystem) // an unknown one gets the usual care
	return fileSystem.Type
}

// exposeMappedWrites makes the next store through a shared mapping move the file's stamp. Only one to a clean page does.
// refusal is askForLease's. On overlayfs a lease proves nothing, since a mapping holds only the file underneath.
func exposeMappedWrites(file *os.File, through string, refusal error) error {
	fileSystem := fileSystemOf(file)
	if refusal == nil && fileSystem != unix.OVERLAYFS_SUPER_MAGIC {
		return nil
	}
	neverClean := fileSystem == unix.TMPFS_MAGIC
	if neverClean && through == "" && errors.Is(refusal, unix.EAGAIN) {
		return fmt.Errorf("%s is open for writing, and on tmpfs a change could go unnoticed; close it first", file.Name())
	}
	return flush(file)
}

func flush(file *os.File) error {
	if err := file.Sync(); err != nil && !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.EROFS) { // those of read-only file systems
		return err
	}
	return nil
}
