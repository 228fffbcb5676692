package clients

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"swarmboot/internal/platform/longlock"
	"swarmboot/internal/platform/vfs"
)

const (
	// The spare is an empty file that is renamed to make a marker, and a marker that is removed becomes the spare.
	// So a disk in use can have a marker even if the host has no free inode.
	spareName = "spare"
	// A new disk's spare is made in a folder with this suffix, because the time of the real folder must be that of the disk's last use.
	spareSuffix = ".unused"
)

// folder keeps markers for the node's next run. No process outlives a power loss, so only a writer is synced.
// A marker that cannot be made is owed: a guest must be able to read while the host's disk is full or sick.
type folder struct {
	disk vfs.FS
	dir  string
	log  *slog.Logger

	mu        longlock.Mutex  // held for each change; guards the three fields below
	owed      map[string]Role // by the file's name; a visit has no role
	owesUse   bool            // the folder's time is older than the last use
	owesDoubt bool
	behind    atomic.Bool // any of them is owed
}

func (f *folder) path(name string) string { return filepath.Join(f.dir, name) }

// load returns the markers of an earlier run, renamed to the present version. A visit that the run cut short ends now.
func (f *folder) load(v1Namespace uint64) (markers []marker, _ error) {
	entries, err := f.disk.ReadDir(f.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	f.warn(err)
	for _, entry := range entries {
		m, ok := parseMarker(entry.Name(), v1Namespace)
		switch {
		case entry.Name() == visitName, entry.Name() == touchName:
			f.remove(entry.Name())
		case !ok:
		case slices.Contains(markers, m): // a failed rename left both versions
			f.remove(entry.Name())
		default:
			markers = append(markers, m)
			if m.name() != entry.Name() {
				f.replace(entry.Name(), m)
			}
		}
	}
	return markers, err
}

// timeOf is when a file last changed, or the zero time if there is none. If that cannot be found out, it is now.
func (f *folder) timeOf(path string) time.Time {
	info, err := f.disk.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return time.Time{}
	} else if err != nil {
		return time.Now()
	}
	return info.ModTime()
}

// Prepare makes what lets a disk's first client be noted with no new inode. It can be repeated.
func Prepare(disk vfs.FS, dir string) error {
	if entries, _ := disk.ReadDir(dir); len(entries) > 0 { // any file there is the spare, or can become it
		return nil
	}
	return create(disk, filepath.Join(dir+spareSuffix, spareName))
}

// create makes an empty file, or renews its time.
func create(disk vfs.FS, path string) error {
	if err := disk.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := disk.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return file.Close()
}

func (f *folder) spare() string { return filepath.Join(f.dir, spareName) }

func (f *folder) add(name string, role Role) {
	f.mu.Lock()
	defer f.unlock()
	f.warn(f.makeOrOwe(name, role))
}

// makeOrOwe needs f.mu.
func (f *folder) makeOrOwe(name string, role Role) error {
	delete(f.owed, name)
	err := f.make(name)
	if err != nil {
		f.owed[name] = role
	}
	return err
}

// make needs f.mu.
func (f *folder) make(name string) error {
	if _, err := f.disk.Stat(f.dir); errors.Is(err, fs.ErrNotExist) {
		_ = f.disk.Rename(f.dir+spareSuffix, f.dir) // create does without
	}
	if f.disk.Rename(f.spare(), f.path(name)) == nil || f.disk.Rename(filepath.Join(f.dir+spareSuffix, spareName), f.path(name)) == nil {
		return nil
	}
	return create(f.disk, f.path(name))
}

// touch sets the folder's time, for a use that leaves no marker.
func (f *folder) touch() {
	f.mu.Lock()
	defer f.unlock()
	f.warn(f.noteUse())
}

// noteUse needs f.mu.
func (f *folder) noteUse() error {
	err := f.make(touchName)
	f.owesUse = err != nil
	if err == nil {
		f.unmake(touchName)
	}
	return err
}

func (f *folder) unlock() {
	f.behind.Store(len(f.owed) > 0 || f.owesUse || f.owesDoubt)
	f.mu.Unlock()
}

// catchUp tries again to make what is owed, and says why the writer's marker is still missing.
func (f *folder) catchUp() (err error) {
	f.mu.Lock()
	defer f.unlock()
	for name, role := range maps.Clone(f.owed) {
		if failed := f.makeOrOwe(name, role); role == Writer && failed != nil {
			err = fmt.Errorf("noting the disk's writer: %w", failed)
		} else if role == Writer {
			f.sync()
		}
	}
	if f.owesUse {
		_ = f.noteUse()
	}
	if f.owesDoubt {
		f.owesDoubt = create(f.disk, f.dir+doubtSuffix) != nil
	}
	return err
}

// replace renames a marker if it can, which takes no room.
func (f *folder) replace(from string, to marker) {
	f.mu.Lock()
	defer f.unlock()
	delete(f.owed, from)
	if f.disk.Rename(f.path(from), f.path(to.name())) != nil {
		f.warn(f.makeOrOwe(to.name(), to.role))
	}
}

// sync is for a writer, which may outlive a crash of the file system, and must then not get a disk without its writes.
func (f *folder) sync() {
	f.warn(errors.Join(f.disk.SyncDir(f.dir), f.disk.SyncDir(filepath.Dir(f.dir))))
}

func (f *folder) remove(name string) {
	f.mu.Lock()
	defer f.unlock()
	_, owed := f.owed[name]
	delete(f.owed, name)
	f.unmake(name)
	if owed {
		_ = f.noteUse() // the marker's failure was logged
	}
}

// unmake needs f.mu.
func (f *folder) unmake(name string) {
	if f.disk.Rename(f.path(name), f.spare()) != nil {
		f.warn(f.disk.Remove(f.path(name)))
	}
}

// clear leaves the folder as Prepare does, and takes no inode for that.
func (f *folder) clear() {
	f.mu.Lock()
	defer f.unlock()
	clear(f.owed)
	f.owesUse = false
	entries, err := f.disk.ReadDir(f.dir)
	for _, entry := range entries {
		err = errors.Join(err, f.disk.Rename(filepath.Join(f.dir, entry.Name()), f.spare()))
	}
	if err == nil {
		_ = f.disk.Remove(f.dir + spareSuffix) // it stays if it has a spare already
		_ = f.disk.Rename(f.dir, f.dir+spareSuffix)
	}
	f.warn(f.disk.RemoveAll(f.dir))
}

func (f *folder) warn(err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.log.Warn("cannot keep track of the disk's clients over a restart", "err", err)
	}
}
