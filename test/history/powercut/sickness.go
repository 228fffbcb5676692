package powercut

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"swarmboot/internal/platform/vfs"
)

// An Ailment is what a sick device does with each call. It loses nothing that it had taken.
type Ailment string

// The ailments. Each, after a journal's path, also names the link that points at the sick folder.
const (
	Hanging Ailment = ".hanging"
	Failing Ailment = ".failing"
)

// Sicken gives the device under a folder an ailment. It may be called while a process runs.
func (d *Disk) Sicken(dir string, a Ailment) error { return os.Symlink(dir, d.Journal()+string(a)) }

// Cure undoes Sicken, and lets the calls that hang go on.
func (d *Disk) Cure(a Ailment) error { return os.Remove(d.Journal() + string(a)) }

// sickly is a file system whose reads, writes and look-ups suffer the ailments.
type sickly struct {
	vfs.FS
	journal string
}

func (s sickly) has(a Ailment, path string) bool {
	dir, err := os.Readlink(s.journal + string(a))
	return err == nil && strings.HasPrefix(path+string(filepath.Separator), dir+string(filepath.Separator))
}

func (s sickly) suffer(path string) error {
	for s.has(Hanging, path) {
		time.Sleep(20 * time.Millisecond)
	}
	if s.has(Failing, path) {
		return &fs.PathError{Op: "access", Path: path, Err: syscall.EIO}
	}
	return nil
}

func (s sickly) OpenFile(path string, flag int, perm fs.FileMode) (vfs.File, error) {
	if err := s.suffer(path); err != nil {
		return nil, err
	}
	file, err := s.FS.OpenFile(path, flag, perm)
	if err != nil {
		return nil, err
	}
	return sicklyFile{file, s, path}, nil
}

func (s sickly) Stat(path string) (fs.FileInfo, error) {
	if err := s.suffer(path); err != nil {
		return nil, err
	}
	return s.FS.Stat(path)
}

type sicklyFile struct {
	vfs.File
	device sickly
	path   string
}

func (f sicklyFile) ReadAt(p []byte, off int64) (int, error) {
	if err := f.device.suffer(f.path); err != nil {
		return 0, err
	}
	return f.File.ReadAt(p, off)
}

func (f sicklyFile) TryReadAt(p []byte, off int64) bool {
	return f.device.suffer(f.path) == nil && f.File.TryReadAt(p, off)
}

func (f sicklyFile) WriteAt(p []byte, off int64) (int, error) {
	if err := f.device.suffer(f.path); err != nil {
		return 0, err
	}
	return f.File.WriteAt(p, off)
}

func (f sicklyFile) Sync() error {
	if err := f.device.suffer(f.path); err != nil {
		return err
	}
	return f.File.Sync()
}
