package clients

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/vfs"
)

// marker is an empty file whose name says who uses the disk; see docs/formats/vm.md.
type marker struct {
	id   process.ID
	role Role
}

const markerName = "v1 %d %d %s %s"

// folder keeps markers for the node's next run. No process outlives a power loss, so only a writer is synced.
// A failure is only logged: a guest must be able to read while the host's disk is full or sick.
type folder struct {
	disk vfs.FS
	dir  string
	log  *slog.Logger
}

func (f folder) path(m marker) string {
	return filepath.Join(f.dir, fmt.Sprintf(markerName, m.id.PID, m.id.Start, m.role, m.id.Boot))
}

func (f folder) list() (markers []marker, _ error) {
	entries, err := f.disk.ReadDir(f.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	f.note(err)
	for _, entry := range entries {
		var m marker
		if fields, _ := fmt.Sscanf(entry.Name(), markerName, &m.id.PID, &m.id.Start, &m.role, &m.id.Boot); fields >= 3 {
			markers = append(markers, m)
		}
	}
	return markers, err
}

// changed is when a client last came or went, or the zero time if none ever did. In doubt, it is now.
func (f folder) changed() time.Time {
	info, err := f.disk.Stat(f.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return time.Time{}
	} else if err != nil {
		return time.Now()
	}
	return info.ModTime()
}

func (f folder) add(m marker) {
	f.note(f.disk.MkdirAll(f.dir, 0o700))
	file, err := f.disk.OpenFile(f.path(m), os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		err = file.Close()
	}
	f.note(err)
}

// rename reports whether it worked. It takes no room, unlike add.
func (f folder) rename(from, to marker) bool { return f.disk.Rename(f.path(from), f.path(to)) == nil }

// sync is for a writer, which may outlive a crash of the file system, and must then not get a disk without its writes.
func (f folder) sync() {
	f.note(errors.Join(f.disk.SyncDir(f.dir), f.disk.SyncDir(filepath.Dir(f.dir))))
}

func (f folder) remove(m marker) { f.note(f.disk.Remove(f.path(m))) }

func (f folder) clear() { f.note(f.disk.RemoveAll(f.dir)) }

func (f folder) note(err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.log.Warn("cannot keep track of the disk's clients over a restart", "err", err)
	}
}
