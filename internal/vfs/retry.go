package vfs

import "io/fs"

// Retrying returns disk with every operation that takes up space passed through retry, which may repeat it.
// Syncs are left out: a second one can succeed although the first lost data.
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
