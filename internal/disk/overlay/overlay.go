package overlay

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"swarmboot/internal/platform/vfs"
)

// ErrDamaged means that saved data is missing or fails its checksum.
var ErrDamaged = errors.New("overlay is damaged")

// Base is the disk that shows wherever the guest has not written. Its methods are Disk's.
type Base interface {
	Size() int64
	TryReadAt(p []byte, off int64) bool
	ReadAt(ctx context.Context, p []byte, off int64) error
	Extents(ctx context.Context, off, length int64, yield func(length int64, zero bool) bool) error
}

// Options may differ from one Open to the next.
type Options struct {
	Size   int64        // at least the base's size, which 0 stands for; the rest reads as zeros
	Limit  int64        // bytes on disk, past which writes fail with ENOSPC; 0 = none
	Budget *Budget      // shared by the host's overlays; nil = one of its own
	Room   *Room        // shared by the host's overlays; nil = all of the file system
	Log    *slog.Logger // for failures that no request reports; nil = none

	// Reserve runs an operation, and may free a little room and repeat it if the disk is full. It gets only small ones, without
	// which a full host could not open, flush, trim or free a segment, and never a guest's records. nil = none
	Reserve func(operation func() error) error

	// InUse says that a client from before this Open may come back, and counts on every write that was acknowledged to it.
	InUse bool

	// Watermark is how far the log has been acknowledged or flushed since the host started. It must lie in memory that outlasts the
	// process, and is not of the overlay's file system. With InUse, Open refuses a log that is shorter. nil = none
	Watermark *atomic.Int64
}

// Disk is an open overlay, safe for concurrent use. No lock is held while the base is read.
// Locks are taken in the order of the fields. Those of the Budget and the Room, which other overlays share, come last.
// A read takes only mu and files.mu, so it never waits for a write, a sync or a compaction.
type Disk struct {
	fs             vfs.FS
	essential      vfs.FS // fs, drawing on Options.Reserve
	dir            string
	base           Base
	size, baseSize int64
	salt           salt
	policy         policy
	inherited      int64 // the start of the last segment that Open found, or -1
	watermark      *atomic.Int64
	wentBack       bool
	writeThrough   bool // every change is flushed, since no ack file could show that its file system had lost one

	wake, stop chan struct{}
	background sync.WaitGroup
	closed     atomic.Bool
	broken     atomic.Pointer[error] // a failed sync; never cleared

	pacer pacer

	maintaining sync.Mutex // one compaction or checkpoint at a time
	failure     failure    // of maintenance; changed under maintaining

	syncing sync.Mutex // held for a sync; guards the writing of the mark and the WAL
	mark    vfs.File
	durable atomic.Int64 // the log is synced up to here; set under syncing
	marked  atomic.Int64 // the mark is known to say so, durably, up to here; set under syncing
	flushed atomic.Int64 // the mark or the WAL covers the log up to here; set under syncing
	wal     wal

	appending sync.Mutex // held from choosing a record's position until it is in the map
	torn      bool       // the device may hold some of a failed record after the log; changed under appending
	staged    bool       // a write awaits Acknowledge
	ackFiles  ackFiles
	// unnoted is the end of the last record for which there was no room for an ack file, so that it must be flushed instead.
	unnoted atomic.Int64

	mu       sync.RWMutex // never held during I/O
	extents  extentMap    // changed under appending too
	segments segments     // changed under appending too; holds every extent's record
	end      int64        // of the log; changed under appending too
	spill    spillFile    // changed under appending too
	revision uint64       // starts at random, and counts the guest's records
	tally    tally

	files   openFiles
	readers *semaphore.Weighted
}

// Create durably makes an empty overlay in dir, whose parent must exist durably. It can be
// repeated until the first write; after that it fails with fs.ErrExist.
func Create(disk vfs.FS, dir string) error {
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	starts, err := listSegments(disk, dir)
	if err != nil {
		return err
	}
	if len(starts) > 0 {
		return fmt.Errorf("overlay %s has been written to: %w", dir, fs.ErrExist)
	}
	empty := checkpoint{version: formatVersion, salt: salt(random())}
	mark, err := disk.OpenFile(filepath.Join(dir, markName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	var both errgroup.Group // attach waits for these syncs
	both.Go(func() error {
		_, err := mark.WriteAt(empty.salt.encodeMark(0), 0)
		return errors.Join(err, mark.Sync(), mark.Close())
	})
	both.Go(func() error {
		return vfs.ReplaceFileWith(disk, filepath.Join(dir, checkpointName), 0o600, func(w io.Writer) error {
			_, err := empty.writeTo(w, noExtents)
			return err
		})
	})
	if err := both.Wait(); err != nil {
		return err
	}
	return disk.SyncDir(filepath.Dir(filepath.Clean(dir)))
}

func random() uint64 {
	var p [8]byte
	_, _ = rand.Read(p[:]) // never fails
	return le.Uint64(p[:])
}

// Open recovers the overlay in dir, which must not be open elsewhere. It never reads base.
func Open(disk vfs.FS, dir string, base Base, o Options) (*Disk, error) {
	p := newPolicy(o.Limit)
	p.budget, p.room, p.reserve, p.log, p.inUse = o.Budget, o.Room, o.Reserve, o.Log, o.InUse
	p.watermark = o.Watermark
	return open(disk, dir, base, o.Size, p)
}

func open(disk vfs.FS, dir string, base Base, size int64, p policy) (*Disk, error) {
	d := &Disk{
		fs: disk, dir: dir, base: base, size: cmp.Or(size, base.Size()), baseSize: base.Size(), policy: p, watermark: cmp.Or(p.watermark, new(atomic.Int64)),
		wake: make(chan struct{}, 1), stop: make(chan struct{}), revision: random(), inherited: -1, readers: semaphore.NewWeighted(readersOfOne),
	}
	if d.size < d.baseSize || d.size > maxPosition {
		return nil, fmt.Errorf("disk size %d is not between the image's size, %d, and 2^62", d.size, d.baseSize)
	}
	if p.limit < 0 {
		return nil, fmt.Errorf("overlay limit %d is negative", p.limit)
	}
	if p.budget == nil {
		d.policy.budget = NewBudget(0, 0)
	}
	if p.reserve == nil {
		d.policy.reserve = func(operation func() error) error { return operation() }
	}
	d.policy.log = cmp.Or(p.log, slog.New(slog.DiscardHandler))
	d.essential = vfs.Retrying(d.fs, d.policy.reserve)
	if disk.HidesMounting(dir) || disk.Boot() == "" {
		d.writeThrough = true
		d.policy.log.Warn("syncing each write, which is slow, since a crash of the file system would go unnoticed; let the node see /sys and /proc/sys")
	}
	d.extents = newExtentMap(p.pageExtents, &d.policy.budget.pages)
	d.policy.budget.join(d)
	if err := d.recover(); err != nil {
		return nil, errors.Join(fmt.Errorf("open overlay %s: %w", dir, err), d.release())
	}
	d.wakeIfDue()
	d.background.Go(d.maintainInBackground)
	return d, nil
}

// Size returns the size of the guest's disk.
func (d *Disk) Size() int64 { return d.size }

// Usage returns the bytes that the overlay takes on disk, apart from up to 1 MiB for the WAL.
func (d *Disk) Usage() int64 {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.tally.log + d.tally.checkpoint + int64(d.spill.slots)*d.policy.slotSize()
}

// Written reports whether the guest has ever written or zeroed anything, before or since Open.
// Only a power loss before the first flush can make it false again.
func (d *Disk) Written() bool { return d.check(func() bool { return d.extents.count > 0 }) }

// Close flushes and closes the overlay. It can be repeated.
func (d *Disk) Close() error {
	if d.closed.Swap(true) {
		return nil
	}
	close(d.stop)
	d.background.Wait()
	d.maintaining.Lock()
	defer d.maintaining.Unlock()
	d.syncing.Lock()
	defer d.syncing.Unlock()
	d.appending.Lock()
	defer d.appending.Unlock()
	d.wal.size = 0 // a closed overlay has none, so earlier releases can open it
	err := d.syncLog()
	if err == nil {
		d.freeWAL()
		d.dropAckFiles("")
	}
	return errors.Join(err, d.release())
}

func (d *Disk) release() error {
	d.policy.budget.leave(d)
	return d.closeFiles()
}

func (d *Disk) path(name string) string { return filepath.Join(d.dir, name) }

func (d *Disk) checkRange(off, length int64) error {
	if !within(off, length, d.size) {
		return fmt.Errorf("%d bytes at %d are outside a disk of %d: %w", length, off, d.size, syscall.EINVAL)
	}
	return nil
}
