package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"

	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/process"
)

// OS is the machine's file system.
var OS FS = osFS{}

type osFS struct{}

func (osFS) MkdirAll(path string, perm fs.FileMode) error { return os.MkdirAll(path, perm) }
func (osFS) ReadDir(path string) ([]fs.DirEntry, error)   { return os.ReadDir(path) }
func (osFS) Stat(path string) (fs.FileInfo, error)        { return os.Stat(path) }
func (osFS) Rename(from, to string) error                 { return os.Rename(from, to) }
func (osFS) Link(from, to string) error                   { return os.Link(from, to) }
func (osFS) Remove(path string) error                     { return os.Remove(path) }
func (osFS) RemoveAll(path string) error                  { return os.RemoveAll(path) }

func (osFS) Boot() string { return process.Boot() }

func (osFS) SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrSyncNotTried, err)
	}
	defer dir.Close()
	return dir.Sync()
}

func (osFS) Space(path string) (free, size int64, err error) {
	var info unix.Statfs_t
	err = os.NewSyscallError("statfs", unix.Statfs(path, &info))
	return int64(info.Bavail) * info.Frsize, int64(info.Blocks) * info.Frsize, err
}

func (osFS) FreeInodes(path string) int64 {
	var info unix.Statfs_t
	if unix.Statfs(path, &info) != nil || info.Files == 0 {
		return math.MaxInt64
	}
	return int64(min(info.Ffree, math.MaxInt64))
}

func (osFS) OpenFile(path string, flag int, perm fs.FileMode) (File, error) {
	file, err := os.OpenFile(path, flag, perm)
	if err != nil {
		return nil, err
	}
	var info unix.Statfs_t
	_ = unix.Fstatfs(int(file.Fd()), &info) // a failure leaves the type 0
	return &osFile{File: file, inMemory: info.Type == unix.TMPFS_MAGIC, preallocates: info.Type == unix.XFS_SUPER_MAGIC}, nil
}

type osFile struct {
	*os.File
	inMemory     bool // tmpfs has no device to wait for, and refuses RWF_NOWAIT
	preallocates bool
}

func (f *osFile) TryReadAt(p []byte, off int64) bool {
	flags, n := unix.RWF_NOWAIT, 0
	if f.inMemory {
		flags = 0
	}
	err := f.control(func(fd int) (err error) {
		n, err = unix.Preadv2(fd, [][]byte{p}, off, flags)
		return err
	})
	return err == nil && n == len(p)
}

func (f *osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f *osFile) Sync() error { return os.NewSyscallError("fdatasync", f.control(unix.Fdatasync)) }

func (f *osFile) InMemory() bool { return f.inMemory }

// Evict must wait for the dirty blocks, since one of them keeps a whole large folio in memory.
func (f *osFile) Evict() error {
	return f.control(func(fd int) error {
		err := unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
		if errors.Is(err, errors.ErrUnsupported) {
			err = unix.Fdatasync(fd)
		}
		_ = unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED) // it fails only for what is no file
		return err
	})
}

func (f *osFile) WriteOut(off, length int64) error {
	err := f.control(func(fd int) error { return unix.SyncFileRange(fd, off, length, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT) })
	if errors.Is(err, errors.ErrUnsupported) { // Sync does it all
		return nil
	}
	return os.NewSyscallError("sync_file_range", err)
}

func (f *osFile) FreePreallocated() {
	if !f.preallocates {
		return
	}
	_ = f.control(func(fd int) error { // the file is as good without
		var info unix.Stat_t
		if err := unix.Fstat(fd, &info); err != nil {
			return err
		}
		const step, most = 64 << 10, 8 << 30 // XFS's largest block, since a part of one would be written out, and its largest preallocation
		return unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, (info.Size+step-1)&^(step-1), most)
	})
}

// control keeps the descriptor open while call uses it.
func (f *osFile) control(call func(fd int) error) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var result error
	if err := raw.Control(func(fd uintptr) { result = call(int(fd)) }); err != nil {
		return err
	}
	return result
}

// NoReadAhead has later reads of an open file take from the device only what they ask for. It is a hint that a file may ignore.
func NoReadAhead(file File) {
	if f, ok := file.(*osFile); ok {
		_ = f.control(func(fd int) error { return unix.Fadvise(fd, 0, 0, unix.FADV_RANDOM) })
	}
}
