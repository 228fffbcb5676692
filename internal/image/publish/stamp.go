package publish

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"

	"golang.org/x/sys/unix"
)

// A stamp moves with every write. A writer can put the time of modification back, but not the time of change.
type stamp struct {
	size              int64
	modified, changed unix.Timespec
	// sectors is set for a block device, whose times are only those of one node.
	sectors string
}

func stampOf(file *os.File) (stamp, error) {
	var stat unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &stat)
	s := stamp{size: stat.Size, modified: stat.Mtim, changed: stat.Ctim}
	if err == nil && stat.Mode&unix.S_IFMT == unix.S_IFBLK {
		s.sectors, err = sectorsChanged(file, stat.Rdev)
	}
	return s, err
}

// watch has the input fail in the end if a file has changed. It returns what to read the file through.
func (in *input) watch(file *os.File, regular bool) (io.ReaderAt, error) {
	before, err := stampOf(file)
	if err != nil {
		return nil, err
	}
	// A store through a mapping moves no time if its page is never cleaned: on tmpfs, and on an overlay that is volatile or on tmpfs.
	var content sums
	fileSystem, reader := fileSystemOf(file), io.ReaderAt(file)
	if regular && (fileSystem == unix.OVERLAYFS_SUPER_MAGIC || fileSystem == unix.TMPFS_MAGIC) {
		content, err = in.sumsOf(file, before.size)
		reader = summedFile{file, before.size, content}
	}
	in.checks = append(in.checks, func(int64) error {
		after, err := stampOf(file)
		var now sums
		if err == nil && after == before && content != nil {
			now, err = in.sumsOf(file, before.size)
		}
		if err == nil && (after != before || !maps.Equal(now, content)) {
			return changed(file.Name())
		}
		return err
	})
	return reader, err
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
