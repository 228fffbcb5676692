package crashfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"
)

// SectorSize is the unit that a power loss never tears.
const SectorSize = 512

// node is a file or a directory.
type node struct {
	mode     fs.FileMode
	modified time.Time

	data, synced []byte
	dirty        []dataChange // since the last Sync, oldest first
	written      bool
	failed       []int // the offsets of sectors that are clean, but that the device never took
	unreported   bool  // the next Sync fails for that

	// Copies of a file system share a file's bytes until they change, since most never do.
	dataIsShared, syncedIsShared bool

	names       map[string]*node
	syncedNames map[string]binding
}

// dataChange is a sector as a write left it or, if sector is nil, a truncation to off.
type dataChange struct {
	off    int
	sector []byte
}

func resize(data []byte, size int) []byte {
	if size <= len(data) {
		return data[:size]
	}
	grown := slices.Grow(data, size-len(data))[:size]
	clear(grown[len(data):])
	return grown
}

// ownData comes before any change to n.data.
func (n *node) ownData() {
	if n.dataIsShared {
		n.data, n.dataIsShared = slices.Clone(n.data), false
	}
}

func (n *node) truncate(size int) {
	n.ownData()
	n.data, n.modified = resize(n.data, size), time.Now()
	n.dirty = append(n.dirty, dataChange{off: size})
}

func (n *node) write(p []byte, off int) {
	if len(p) == 0 {
		return
	}
	n.ownData()
	n.data, n.modified = resize(n.data, max(len(n.data), off+len(p))), time.Now()
	copy(n.data[off:], p)
	n.written = true
	at, end := off-off%SectorSize, (off+len(p)+SectorSize-1)/SectorSize*SectorSize
	n.dirty = slices.Grow(n.dirty, (end-at)/SectorSize)
	for sector := range slices.Chunk(slices.Clone(n.data[at:min(end, len(n.data))]), SectorSize) {
		n.dirty = append(n.dirty, dataChange{at, sector})
		at += SectorSize
	}
}

// persist makes durable the changes that keep picks. A file can grow without its new data.
func (n *node) persist(keep func() bool) {
	if len(n.dirty) == 0 {
		return
	}
	if n.syncedIsShared {
		n.synced, n.syncedIsShared = slices.Clone(n.synced), false
	}
	n.synced = slices.Grow(n.synced, max(0, len(n.data)-len(n.synced)))
	for _, change := range n.dirty {
		grown := max(len(n.synced), change.off+len(change.sector))
		switch kept := keep(); {
		case change.sector == nil && kept:
			n.synced = resize(n.synced, change.off)
		case kept:
			n.synced = resize(n.synced, grown)
			copy(n.synced[change.off:], change.sector)
		case change.sector != nil && keep():
			n.synced = resize(n.synced, grown)
		}
	}
	n.dirty = nil
}

type file struct {
	fs     *FS
	node   *node
	path   string
	access int // os.O_RDONLY, O_WRONLY or O_RDWR
	closed bool
}

// do runs an operation, unless the file is closed or was opened with the forbidden access.
func (f *file) do(kind Kind, forbidden int, run func() error) error {
	return f.fs.do(kind, f.path, func() error {
		switch {
		case f.closed:
			return fs.ErrClosed
		case f.access == forbidden:
			return syscall.EBADF
		}
		return run()
	})
}

const anyAccess = -1

func (f *file) read(kind Kind, p []byte, off int64) (n int, err error) {
	err = f.do(kind, os.O_WRONLY, func() error {
		if off < 0 {
			return syscall.EINVAL
		}
		n = copy(p, f.node.data[min(int(off), len(f.node.data)):])
		return nil
	})
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

func (f *file) ReadAt(p []byte, off int64) (int, error) { return f.read(Read, p, off) }

func (f *file) TryReadAt(p []byte, off int64) bool {
	_, err := f.read(TryRead, p, off)
	return err == nil
}

func (f *file) WriteAt(p []byte, off int64) (n int, err error) {
	err = f.do(Write, os.O_RDONLY, func() error {
		if off < 0 {
			return syscall.EINVAL
		}
		n = len(p)
		if f.fs.capacity > 0 {
			free := max(0, f.fs.capacity-f.fs.root.used(map[*node]bool{}))
			n = min(n, max(0, len(f.node.data)+int(free-off)))
		}
		f.node.write(p[:n], int(off))
		if n < len(p) {
			return syscall.ENOSPC
		}
		return nil
	})
	return n, err
}

func (f *file) Size() (size int64, err error) {
	err = f.do(Stat, anyAccess, func() error {
		size = int64(len(f.node.data))
		return nil
	})
	return size, err
}

func (f *file) Truncate(size int64) error {
	return f.do(Truncate, os.O_RDONLY, func() error {
		if size < 0 {
			return syscall.EINVAL
		}
		f.node.truncate(int(size))
		return nil
	})
}

func (f *file) Sync() error {
	err := f.do(Sync, anyAccess, func() error {
		f.node.persist(func() bool { return true })
		if f.node.unreported {
			return syscall.EIO
		}
		return nil
	})
	if err != nil && !errors.Is(err, ErrPowerLost) && !errors.Is(err, fs.ErrClosed) {
		f.fs.mu.Lock()
		defer f.fs.mu.Unlock()
		f.node.failWriteBack()
		f.node.unreported = false
	}
	return err
}

// InMemory is false, since the file stands for one on a device.
func (*file) InMemory() bool { return false }

// FreePreallocated has nothing to free.
func (*file) FreePreallocated() {}

// WriteOut has nothing to do, since a crash may keep any unsynced write anyway.
func (*file) WriteOut(int64, int64) error { return nil }

func (f *file) Close() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if f.closed {
		return &fs.PathError{Op: "close", Path: f.path, Err: fs.ErrClosed}
	}
	f.closed = true
	return nil
}
