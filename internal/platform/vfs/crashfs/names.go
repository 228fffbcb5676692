package crashfs

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"swarmboot/internal/platform/vfs"
)

var _ vfs.FS = (*FS)(nil)

// binding points a name at target, or removes the name if target is nil.
type binding struct {
	dir    *node
	name   string
	target *node
	time   uint64
}

// nameChange survives a power loss whole or not at all.
type nameChange []binding

func (c nameChange) persist() {
	for _, b := range c {
		if b.time >= b.dir.syncedNames[b.name].time {
			b.dir.syncedNames[b.name] = b
		}
	}
}

func newDir() *node {
	return &node{mode: fs.ModeDir | 0o700, modified: time.Now(), names: map[string]*node{}, syncedNames: map[string]binding{}}
}

func (f *FS) do(kind Kind, path string, run func() error) (err error) {
	if hook := f.hook.Load(); hook != nil && *hook != nil {
		err = (*hook)(Op{kind, path})
	}
	if err == nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		err = run()
	}
	if err != nil {
		return &fs.PathError{Op: string(kind), Path: path, Err: err}
	}
	return nil
}

func (b binding) to(target *node) binding {
	b.target = target
	return b
}

func (f *FS) bind(change ...binding) {
	f.clock++
	for i, b := range change {
		change[i].time, b.dir.modified = f.clock, time.Now()
		b.dir.names[b.name] = b.target
		if b.target == nil {
			delete(b.dir.names, b.name)
		}
	}
	f.unsynced = append(f.unsynced, change)
}

func split(path string) []string {
	return strings.FieldsFunc(filepath.Clean("/"+path), func(r rune) bool { return r == '/' })
}

// locate finds path's place. Only its last element may be missing.
func (f *FS) locate(path string) (binding, error) {
	at := binding{dir: f.root, target: f.root}
	for _, name := range split(path) {
		if at.target == nil {
			return at, syscall.ENOENT
		}
		if !at.target.mode.IsDir() {
			return at, syscall.ENOTDIR
		}
		at = binding{dir: at.target, name: name, target: at.target.names[name]}
	}
	return at, nil
}

// on runs an operation on a path that must exist.
func (f *FS) on(kind Kind, path string, run func(binding) error) error {
	return f.do(kind, path, func() error {
		at, err := f.locate(path)
		if err != nil {
			return err
		}
		if at.target == nil {
			return syscall.ENOENT
		}
		return run(at)
	})
}

// OpenFile implements vfs.FS.
func (f *FS) OpenFile(path string, flag int, perm fs.FileMode) (opened vfs.File, err error) {
	kind := Open
	if flag&(os.O_CREATE|os.O_TRUNC) != 0 {
		kind = Create
	}
	err = f.do(kind, path, func() error {
		at, err := f.locate(path)
		switch {
		case err != nil:
			return err
		case at.target == nil && flag&os.O_CREATE == 0:
			return syscall.ENOENT
		case at.target == nil:
			at.target = &node{mode: perm, modified: time.Now()}
			f.bind(at)
		case flag&os.O_EXCL != 0:
			return syscall.EEXIST
		case at.target.mode.IsDir():
			return syscall.EISDIR
		case flag&os.O_TRUNC != 0:
			at.target.truncate(0)
		}
		opened = &file{fs: f, node: at.target, path: path, access: flag & syscall.O_ACCMODE}
		return nil
	})
	return opened, err
}

// MkdirAll implements vfs.FS. Each new directory is durable only once its parent is synced.
func (f *FS) MkdirAll(path string, _ fs.FileMode) error {
	return f.do(Mkdir, path, func() error {
		dir := f.root
		for _, name := range split(path) {
			if dir.names[name] == nil {
				f.bind(binding{dir: dir, name: name, target: newDir()})
			}
			dir = dir.names[name]
			if !dir.mode.IsDir() {
				return syscall.ENOTDIR
			}
		}
		return nil
	})
}

// ReadDir implements vfs.FS.
func (f *FS) ReadDir(path string) (entries []fs.DirEntry, err error) {
	err = f.on(ReadDir, path, func(at binding) error {
		if !at.target.mode.IsDir() {
			return syscall.ENOTDIR
		}
		for _, name := range slices.Sorted(maps.Keys(at.target.names)) {
			entries = append(entries, fs.FileInfoToDirEntry(at.target.names[name].describe(name)))
		}
		return nil
	})
	return entries, err
}

// Stat implements vfs.FS.
func (f *FS) Stat(path string) (found fs.FileInfo, err error) {
	err = f.on(Stat, path, func(at binding) error {
		found = at.target.describe(at.name)
		return nil
	})
	return found, err
}

// Rename implements vfs.FS. Syncing either directory makes it durable.
func (f *FS) Rename(from, to string) error {
	return f.on(Rename, from, func(source binding) error {
		dest, err := f.locate(to)
		switch {
		case err != nil || dest.target == source.target:
			return err
		case dest.target != nil && dest.target.mode.IsDir():
			return syscall.EEXIST
		}
		f.bind(source.to(nil), dest.to(source.target))
		return nil
	})
}

// Link implements vfs.FS.
func (f *FS) Link(from, to string) error {
	return f.on(Link, from, func(source binding) error {
		dest, err := f.locate(to)
		switch {
		case err != nil:
			return err
		case dest.target != nil:
			return syscall.EEXIST
		}
		f.bind(dest.to(source.target))
		return nil
	})
}

// Remove implements vfs.FS.
func (f *FS) Remove(path string) error {
	return f.on(Remove, path, func(at binding) error {
		if len(at.target.names) > 0 {
			return syscall.ENOTEMPTY
		}
		f.bind(at.to(nil))
		return nil
	})
}

// RemoveAll implements vfs.FS, one name at a time, so that a crash can leave a part.
func (f *FS) RemoveAll(path string) error {
	entries, _ := f.ReadDir(path) // Remove reports whatever this leaves behind
	for _, entry := range entries {
		if err := f.RemoveAll(filepath.Join(path, entry.Name())); err != nil {
			return err
		}
	}
	if err := f.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// SyncDir implements vfs.FS.
func (f *FS) SyncDir(path string) error {
	return f.on(SyncDir, path, func(at binding) error {
		f.unsynced = slices.DeleteFunc(f.unsynced, func(change nameChange) bool {
			here := slices.ContainsFunc(change, func(b binding) bool { return b.dir == at.target })
			if here {
				change.persist()
			}
			return here
		})
		return nil
	})
}

type fileInfo struct {
	name     string
	size     int64
	mode     fs.FileMode
	modified time.Time
}

func (n *node) describe(name string) fileInfo {
	return fileInfo{name, int64(len(n.data)), n.mode, n.modified}
}

func (i fileInfo) Name() string       { return i.name }
func (i fileInfo) Size() int64        { return i.size }
func (i fileInfo) Mode() fs.FileMode  { return i.mode }
func (i fileInfo) ModTime() time.Time { return i.modified }
func (i fileInfo) IsDir() bool        { return i.mode.IsDir() }
func (i fileInfo) Sys() any           { return nil }
