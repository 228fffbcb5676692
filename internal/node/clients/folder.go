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
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/vfs"
)

// marker is an empty file whose name says who uses the disk; see docs/formats/vm.md.
type marker struct {
	id   process.ID
	role Role
}

const (
	markerName = "v1 %d %d %s %s"
	// The spare is a file that becomes a marker by a new name, and is left by one that goes. So a disk in use has a marker even on a full host.
	spareName = "spare"
	// The first spare waits in a folder with this after its name, since the time of the real one says when the disk was last used.
	spareSuffix = ".unused"
)

// pastUse stands for clients that came and went unnoted. No process has its PID, and it is removed as soon as it has set the folder's time.
var pastUse = marker{id: process.ID{PID: -1}, role: Open}

// visitor stands for visits that are under way. To the node's next run it is a client that has just gone.
var visitor = marker{id: process.ID{PID: -2}, role: Open}

func (m marker) name() string {
	return fmt.Sprintf(markerName, m.id.PID, m.id.Start, m.role, m.id.Boot)
}

// folder keeps markers for the node's next run. No process outlives a power loss, so only a writer is synced.
// A marker that cannot be made is owed: a guest must be able to read while the host's disk is full or sick.
type folder struct {
	disk vfs.FS
	dir  string
	log  *slog.Logger

	onDebt func(Debt)

	mu     sync.Mutex // held for each change; guards owed, debt and refuge
	owed   map[marker]bool
	debt   Debt
	refuge refuge
	behind atomic.Bool // some marker is owed
}

func (f *folder) path(m marker) string { return filepath.Join(f.dir, m.name()) }

// load returns the markers of an earlier run, and owes those that it owed.
func (f *folder) load() ([]marker, error) {
	f.mu.Lock()
	defer f.unlock()
	markers, err := listMarkers(f.disk, f.dir)
	f.note(err)
	f.note(f.refuge.load())
	for m := range f.refuge.held {
		if !slices.Contains(markers, m) {
			markers, f.owed[m] = append(markers, m), true
		}
	}
	return markers, err
}

func listMarkers(disk vfs.FS, dir string) (markers []marker, _ error) {
	entries, err := disk.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		var m marker
		if fields, _ := fmt.Sscanf(entry.Name(), markerName, &m.id.PID, &m.id.Start, &m.role, &m.id.Boot); fields >= 3 {
			markers = append(markers, m)
		}
	}
	return markers, err
}

// changed is when a client last came or went, or the zero time if none ever did. In doubt, it is now.
func (f *folder) changed() time.Time {
	info, err := f.disk.Stat(f.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return time.Time{}
	} else if err != nil {
		return time.Now()
	}
	return info.ModTime()
}

// Prepare makes what lets a disk's first client be noted with no new inode. It can be repeated.
func Prepare(disk vfs.FS, dir string) error {
	if entries, _ := disk.ReadDir(dir); len(entries) > 0 { // each is the spare, or will be
		return nil
	}
	return create(disk, filepath.Join(dir+spareSuffix, spareName))
}

func create(disk vfs.FS, path string) error {
	if err := disk.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := disk.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return file.Close()
}

func (f *folder) spare() string { return filepath.Join(f.dir, spareName) }

func (f *folder) add(m marker) {
	f.mu.Lock()
	defer f.unlock()
	f.note(f.make(m))
	f.note(f.refuge.hold(f.owed))
}

// make needs f.mu.
func (f *folder) make(m marker) (err error) {
	if _, err := f.disk.Stat(f.dir); errors.Is(err, fs.ErrNotExist) {
		_ = f.disk.Rename(f.dir+spareSuffix, f.dir) // create does without
	}
	if f.disk.Rename(f.spare(), f.path(m)) != nil && f.disk.Rename(filepath.Join(f.dir+spareSuffix, spareName), f.path(m)) != nil {
		err = create(f.disk, f.path(m))
	}
	delete(f.owed, m)
	if err != nil {
		f.owed[m] = true
	} else if m == pastUse {
		f.unmake(m)
	}
	return err
}

func (f *folder) unlock() {
	err := f.refuge.hold(f.owed) // add logs a failure, and each change tries again
	was := f.debt
	switch {
	case len(f.owed) == 0:
		f.debt = NoDebt
	case err == nil:
		f.debt = InRefuge
	default:
		f.debt = OnlyInMemory
	}
	if f.debt != was {
		f.onDebt(f.debt)
	}
	f.behind.Store(len(f.owed) > 0)
	f.mu.Unlock()
}

// catchUp tries again to make the markers that are owed, and says why the writer's is still missing.
func (f *folder) catchUp() (err error) {
	f.mu.Lock()
	defer f.unlock()
	for _, m := range slices.Collect(maps.Keys(f.owed)) {
		if failed := f.make(m); m.role == Writer && failed != nil {
			err = fmt.Errorf("noting the disk's writer: %w", failed)
		} else if m.role == Writer {
			f.sync()
		}
	}
	return err
}

// replace renames a marker if it can, which takes no room.
func (f *folder) replace(from, to marker) {
	f.mu.Lock()
	defer f.unlock()
	delete(f.owed, from)
	if f.disk.Rename(f.path(from), f.path(to)) != nil {
		f.note(f.make(to))
	}
}

// sync is for a writer, which may outlive a crash of the file system, and must then not get a disk without its writes.
func (f *folder) sync() {
	f.note(errors.Join(f.disk.SyncDir(f.dir), f.disk.SyncDir(filepath.Dir(f.dir))))
}

func (f *folder) remove(m marker) {
	f.mu.Lock()
	defer f.unlock()
	owed := f.owed[m]
	delete(f.owed, m)
	f.unmake(m)
	if owed {
		_ = f.make(pastUse) // the marker's failure was logged
	}
}

// unmake needs f.mu.
func (f *folder) unmake(m marker) {
	if f.disk.Rename(f.path(m), f.spare()) != nil {
		f.note(f.disk.Remove(f.path(m)))
	}
}

// clear leaves the folder as Prepare does, and takes no inode for that.
func (f *folder) clear() {
	f.mu.Lock()
	defer f.unlock()
	clear(f.owed)
	entries, err := f.disk.ReadDir(f.dir)
	for _, entry := range entries {
		err = errors.Join(err, f.disk.Rename(filepath.Join(f.dir, entry.Name()), f.spare()))
	}
	if err == nil {
		_ = f.disk.Remove(f.dir + spareSuffix) // it stays if it has a spare already
		_ = f.disk.Rename(f.dir, f.dir+spareSuffix)
	}
	f.note(f.disk.RemoveAll(f.dir))
}

func (f *folder) note(err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.log.Warn("cannot keep track of the disk's clients over a restart", "err", err)
	}
}
