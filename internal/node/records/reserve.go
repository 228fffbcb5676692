package records

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/vfs"
)

// A record takes one block and one inode. The reserve is freed in parts, because another writer may take a part before the node can use it.
const (
	reserveParts = 16
	reservePart  = 64 << 10
	nodesParts   = reserveParts / 2 // no guest gets these
)

// Reserve is room that the node holds back, so that a disk can still be kept or deleted, and the host drained, when all else is full.
type Reserve struct {
	disk vfs.FS
	dir  string

	mu       sync.Mutex
	parts    int // the files 0 to parts-1 are there
	spending int // how many of the node's own operations have found the disk full, and are not over
}

// OpenReserve finds what an earlier run held in dir.
func OpenReserve(disk vfs.FS, dir string) *Reserve {
	r := &Reserve{disk: disk, dir: dir}
	for ; r.parts < reserveParts; r.parts++ {
		if info, err := disk.Stat(r.nextPart()); err != nil || info.Size() < reservePart {
			break
		}
		holdMetadata(r.nextPart())
	}
	return r
}

func (r *Reserve) nextPart() string { return filepath.Join(r.dir, strconv.Itoa(r.parts)) }

// Refill takes back as much of the reserve as there is room for.
func (r *Reserve) Refill() { _ = r.refillTo(reserveParts) }

var (
	errSpending = errors.New("the node may be about to use what it has freed")
	errNoFile   = errors.New("no file can be made")
)

func (r *Reserve) refillTo(parts int) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.spending > 0 {
		return errSpending
	}
	for ; r.parts < parts; r.parts++ {
		if err := r.writePart(); err != nil {
			return err
		}
	}
	return nil
}

func (r *Reserve) countSpending(change int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.spending += change
}

// writePart does not sync: a write is given its room at once, and the contents do not matter.
func (r *Reserve) writePart() error {
	if err := r.disk.MkdirAll(r.dir, 0o700); err != nil {
		return err
	}
	file, err := r.disk.OpenFile(r.nextPart(), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return errors.Join(errNoFile, err)
	}
	filler := make([]byte, reservePart)
	_, _ = rand.Read(filler) // zeros take no room on a file system that compresses
	_, err = file.WriteAt(filler, 0)
	err = errors.Join(err, file.Close())
	if err != nil {
		return errors.Join(err, r.disk.Remove(r.nextPart()))
	}
	holdMetadata(r.nextPart())
	return nil
}

// holdMetadata makes a part reserve space for names and inodes too. btrfs allocates that space apart from data,
// and keeps extended attributes in it, so the part gets some large ones.
func holdMetadata(path string) {
	const attributes, attributeSize = 128, 3900 // fits the smallest tree node
	var system unix.Statfs_t
	if unix.Statfs(path, &system) != nil || uint32(system.Type) != unix.BTRFS_SUPER_MAGIC {
		return
	}
	for i := range attributes {
		// A full btrfs looks for room for milliseconds before it refuses an attribute, even one that is there already.
		name := "user.reserve" + strconv.Itoa(i)
		if _, absent := unix.Getxattr(path, name, nil); absent == nil {
			continue
		}
		if err := unix.Setxattr(path, name, make([]byte, attributeSize), 0); err != nil {
			return
		}
	}
}

// Do runs an operation, and repeats it while the disk is full and some of the reserve is left.
func (r *Reserve) Do(operation func() error) error {
	err := operation()
	if vfs.NoRoom(err) {
		r.countSpending(1)
		defer r.countSpending(-1)
	}
	return r.repeat(operation, err, 0)
}

// DoForGuest is Do for the files that a guest's requests make. Those never give the space back, so they may use only half of the reserve.
func (r *Reserve) DoForGuest(operation func() error) error {
	return r.repeat(operation, operation(), nodesParts)
}

func (r *Reserve) repeat(operation func() error, err error, leave int) error {
	for vfs.NoRoom(err) && r.release(leave) {
		err = operation()
	}
	return err
}

func (r *Reserve) release(leave int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.parts <= leave {
		return false
	}
	r.parts--
	// Some file systems hand out freed blocks only once the removal is durable. If this fails, the next part may do better.
	_ = errors.Join(r.disk.Remove(r.nextPart()), r.disk.SyncDir(r.dir))
	return true
}
