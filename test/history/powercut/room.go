package powercut

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"swarmboot/internal/platform/vfs"
)

// fullSuffix, after a journal's path, names the file whose presence makes the disk full.
const fullSuffix = ".full"

// Fill leaves the processes only the room that they free from now on. It may be called while one runs.
func (d *Disk) Fill() error { return os.WriteFile(d.Journal()+fullSuffix, nil, 0o600) }

// Clear undoes Fill.
func (d *Disk) Clear() error { return os.Remove(d.Journal() + fullSuffix) }

// room is what is left of a full disk. Only the lengths of files take any.
type room struct {
	marker string
	full   bool
	free   int64
}

// look reports whether the disk is full, and has the other methods go by that.
func (r *room) look() bool {
	_, err := os.Stat(r.marker)
	r.full = err == nil
	if !r.full {
		r.free = 0
	}
	return r.full
}

func (r *room) grow(file vfs.File, end int64) error {
	if !r.full {
		return nil
	}
	size, err := file.Size()
	need := max(0, end-size)
	if need > r.free {
		return syscall.ENOSPC
	}
	r.free -= need
	return err
}

func (r *room) shrink(file vfs.File, end int64) {
	if size, err := file.Size(); r.full && err == nil {
		r.free += max(0, size-end)
	}
}

// freeing runs an operation that deletes what is at path.
func (r *room) freeing(path string, operation func() error) error {
	if !r.full {
		return operation()
	}
	held, err := BytesIn(path), operation()
	if err == nil {
		r.free += held
	}
	return err
}

// BytesIn adds up the lengths of the files at or under a path. A missing one is empty.
func BytesIn(path string) (total int64) {
	_ = filepath.WalkDir(path, func(path string, _ fs.DirEntry, _ error) error {
		if info, err := os.Stat(path); err == nil && !info.IsDir() {
			total += info.Size()
		}
		return nil
	})
	return total
}
