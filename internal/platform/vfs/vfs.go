// Package vfs is the one seam between Swarmboot and the disk, so that tests can crash it.
package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// ErrSyncNotTried marks a failure of SyncDir that came before the sync. It has lost nothing, so the call can be repeated.
var ErrSyncNotTried = errors.New("cannot start to sync")

// FS is a file system. A new, renamed or removed name is durable only after SyncDir.
type FS interface {
	// OpenFile takes the flags of os.OpenFile, except O_APPEND.
	OpenFile(path string, flag int, perm fs.FileMode) (File, error)
	MkdirAll(path string, perm fs.FileMode) error
	ReadDir(path string) ([]fs.DirEntry, error)
	Stat(path string) (fs.FileInfo, error)
	Birth(path string) (Birth, error)
	Rename(from, to string) error
	// Link fails with fs.ErrExist if to exists.
	Link(from, to string) error
	Remove(path string) error
	RemoveAll(path string) error
	SyncDir(path string) error
	// Space returns the free bytes, and the size, of the file system that holds path.
	Space(path string) (free, size int64, err error)
	// FreeInodes returns how many more files fit on the file system that holds path, or math.MaxInt64 if it does not say.
	FreeInodes(path string) int64
	// Mounting changes if the file system that holds path is mounted anew, which may lose what was not synced.
	// It is "" if that would go unnoticed, and may repeat after the host restarts.
	Mounting(path string) string
	// HidesMounting reports whether Mounting is "" only because this process cannot see what would tell, as without /sys.
	HidesMounting(path string) bool
	// Boot changes when the host restarts, as it does after a power loss. It is "" if it cannot be found out.
	Boot() string
}

// File is an open file. Its contents and length are durable only after Sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// TryReadAt fills p if its bytes are in memory, and reports whether it did. On a hung device it can hang all the same,
	// since the kernel may start to read ahead.
	TryReadAt(p []byte, off int64) bool
	Size() (int64, error)
	Truncate(size int64) error
	Sync() error
	// InMemory reports whether the file has no device, as on tmpfs, so that Sync costs nothing.
	InMemory() bool
	// FreePreallocated gives back the room that the file system has set aside past the file's end, as XFS does with up to as much
	// again as a growing file has. It writes no data out, unlike Truncate there, and must not run beside a write that extends the file.
	FreePreallocated()
	// WriteOut waits until the device has taken a range, which makes none of it durable. A later Sync does not repeat its error.
	WriteOut(off, length int64) error
	// Stored reports whether the device has taken these bytes, so that Sync needs no new write to make them durable.
	// It reads them from the device, and is false in doubt.
	Stored(off, length int64) bool
	// Evict drops the file's pages from memory, since they may hold bytes that the device failed to take. It first writes out the
	// dirty ones, and its error is one that Sync will not report again.
	Evict() error
}

// maxWholeFile is many times the largest file that is read whole, which is a catalogue.
const maxWholeFile = 1 << 30

// ReadFile returns a file's contents. It fails with EFBIG for a length that only damage can explain, and that would exhaust the memory.
func ReadFile(disk FS, path string) ([]byte, error) {
	file, err := disk.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	if size > maxWholeFile {
		return nil, &fs.PathError{Op: "read", Path: path, Err: syscall.EFBIG}
	}
	data := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(file, 0, size), data)
	return data, err
}

// ReplaceFile durably sets a file's contents. After a crash they are all old or all new.
// Calls for one path must not overlap.
func ReplaceFile(disk FS, path string, data []byte, perm fs.FileMode) error {
	return ReplaceFileWith(disk, path, perm, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

// PartialSuffix ends the name that ReplaceFile gives a file while it writes it.
const PartialSuffix = ".partial"

// ReplaceFileWith is ReplaceFile for contents that write produces. If write fails, the file stays as it was.
func ReplaceFileWith(disk FS, path string, perm fs.FileMode, write func(io.Writer) error) error {
	partial := path + PartialSuffix
	file, err := disk.OpenFile(partial, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, perm)
	if err != nil {
		return err
	}
	err = write(io.NewOffsetWriter(file, 0))
	err = errors.Join(err, file.Sync(), file.Close())
	if err == nil {
		err = disk.Rename(partial, path)
	}
	if err != nil {
		return errors.Join(err, disk.Remove(partial))
	}
	return disk.SyncDir(filepath.Dir(path))
}
