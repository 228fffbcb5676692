package vfs

import (
	"errors"
	"io/fs"
	"syscall"
	"time"
)

const (
	descriptorTimeout = 10 * time.Second
	descriptorPoll    = 10 * time.Millisecond
)

// OutOfDescriptors reports whether an operation failed only because no file descriptor was free.
func OutOfDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// AwaitDescriptor runs an operation, and repeats it for up to 10 s while no file descriptor is free.
func AwaitDescriptor(operation func() error) error {
	for waited := time.Duration(0); ; waited += descriptorPoll {
		err := operation()
		if waited >= descriptorTimeout || !OutOfDescriptors(err) {
			return err
		}
		time.Sleep(descriptorPoll)
	}
}

// Retrying returns disk with every operation that takes space or a descriptor passed through retry, which may repeat it.
// A sync that has been tried is never repeated: a second one can succeed although the first lost data.
func Retrying(disk FS, retry func(operation func() error) error) FS { return retryingFS{disk, retry} }

type retryingFS struct {
	FS
	retry func(func() error) error
}

func (r retryingFS) MkdirAll(path string, perm fs.FileMode) error {
	return r.retry(func() error { return r.FS.MkdirAll(path, perm) })
}

func (r retryingFS) Rename(from, to string) error {
	return r.retry(func() error { return r.FS.Rename(from, to) })
}

func (r retryingFS) Link(from, to string) error {
	return r.retry(func() error { return r.FS.Link(from, to) })
}

func (r retryingFS) ReadDir(path string) (entries []fs.DirEntry, err error) {
	err = r.retry(func() (err error) {
		entries, err = r.FS.ReadDir(path)
		return err
	})
	return entries, err
}

func (r retryingFS) SyncDir(path string) (err error) {
	_ = r.retry(func() error { // err holds the last result
		err = r.FS.SyncDir(path)
		if errors.Is(err, ErrSyncNotTried) {
			return err
		}
		return nil
	})
	return err
}

func (r retryingFS) OpenFile(path string, flag int, perm fs.FileMode) (File, error) {
	file := &retryingFile{retry: r.retry}
	err := r.retry(func() (err error) {
		file.File, err = r.FS.OpenFile(path, flag, perm)
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

type retryingFile struct {
	File
	retry func(func() error) error
}

func (f *retryingFile) WriteAt(p []byte, off int64) (n int, err error) {
	err = f.retry(func() (err error) {
		n, err = f.File.WriteAt(p, off)
		return err
	})
	return n, err
}

func (f *retryingFile) Truncate(size int64) error {
	return f.retry(func() error { return f.File.Truncate(size) })
}
