package overlay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"swarmboot/internal/platform/vfs"
)

var errWouldWait = errors.New("the data is not in memory")

// readFile takes a turn at the device, since each read that waits for it holds a thread.
func (d *Disk) readFile(file vfs.File, p []byte, off int64, wait bool) (err error) {
	for _, turns := range [...]*semaphore.Weighted{d.readers, d.policy.budget.readers} {
		if wait {
			_ = turns.Acquire(context.Background(), 1) // fails only when its context ends
		} else if !turns.TryAcquire(1) {
			return errWouldWait
		}
		defer turns.Release(1)
	}
	if wait {
		_, err = file.ReadAt(p, off)
	} else if !file.TryReadAt(p, off) {
		err = errWouldWait
	}
	return err
}

// openFiles lists the segments whose files are open. A file may be closed under a read, which
// then opens it again.
type openFiles struct {
	mu       sync.Mutex // guards the rest; no file is opened or closed under it
	segments segments   // in the order of opening
	// Segments from this position on stay open: they may hold unsynced records, and a file that
	// is opened again may not report that writing them out failed.
	keepFrom int64
	closed   bool
}

// readLog fills p from log position pos in s. A file that is missing or too short gives ErrDamaged.
func (d *Disk) readLog(s *segment, p []byte, pos int64, wait bool) error {
	err := fs.ErrClosed
	if file := s.file.Load(); file != nil {
		err = d.readFile(*file, p, pos-s.start, wait)
	}
	if wait && errors.Is(err, fs.ErrClosed) {
		var file vfs.File
		file, err = d.openSegment(s, os.O_RDONLY)
		if err == nil {
			err = d.readFile(file, p, pos-s.start, wait)
			d.keepOpen(s, file)
		}
	}
	return s.damagedIfShort(err)
}

func (d *Disk) openSegment(s *segment, flag int) (vfs.File, error) {
	file, err := d.fs.OpenFile(d.path(s.name()), flag, 0o600)
	return file, s.damagedIfMissing(err)
}

func (s *segment) cutShort() error { return fmt.Errorf("%w: %s is cut short", ErrDamaged, s.name()) }

func (s *segment) damagedIfShort(err error) error {
	if errors.Is(err, io.EOF) {
		return s.cutShort()
	}
	return err
}

func (s *segment) damagedIfMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s is missing", ErrDamaged, s.name())
	}
	return err
}

// keepOpen gives s its file, or closes the file if s has no use for it.
func (d *Disk) keepOpen(s *segment, file vfs.File) {
	d.files.mu.Lock()
	wanted := !d.files.closed && !s.dropped.Load() && s.file.CompareAndSwap(nil, &file)
	if wanted {
		d.files.segments = append(d.files.segments, s)
	}
	d.files.mu.Unlock()
	if !wanted {
		_ = file.Close() // it was only read
	}
	d.closeExcess()
}

// closeSegments closes the open segments that chosen picks. It calls chosen under d.files.mu.
func (d *Disk) closeSegments(chosen func(*segment) bool) (err error) {
	var files []vfs.File
	d.files.mu.Lock()
	d.files.segments = slices.DeleteFunc(d.files.segments, func(s *segment) bool {
		if !chosen(s) {
			return false
		}
		files = append(files, *s.file.Swap(nil))
		return true
	})
	d.files.mu.Unlock()
	for _, file := range files {
		err = errors.Join(err, file.Close())
	}
	return err
}

// closeExcess closes synced segments, the longest open first, until the rest fit the budget.
func (d *Disk) closeExcess() {
	d.files.mu.Lock()
	excess := len(d.files.segments) - d.policy.budget.openSegments()
	d.files.mu.Unlock()
	if excess <= 0 {
		return
	}
	_ = d.closeSegments(func(s *segment) bool { // their data is durable
		if excess == 0 || s.start >= d.files.keepFrom {
			return false
		}
		excess--
		return true
	})
}

// syncedBefore lets the segments that start before pos be closed.
func (d *Disk) syncedBefore(pos int64) {
	d.files.mu.Lock()
	d.files.keepFrom = pos
	d.files.mu.Unlock()
	d.closeExcess()
}

// syncIfShortOfFiles flushes when the unsynced segments, which cannot be closed, fill the budget.
func (d *Disk) syncIfShortOfFiles() error {
	d.mu.RLock()
	log := d.segments
	d.mu.RUnlock()
	if oldest := len(log) - d.policy.budget.openSegments(); oldest > 0 && log[oldest].start > d.durable.Load() {
		return d.flush()
	}
	return nil
}

func (d *Disk) closeFiles() error {
	d.files.mu.Lock()
	d.files.closed = true
	d.files.mu.Unlock()
	err := d.closeSegments(func(*segment) bool { return true })
	for _, file := range []vfs.File{d.mark, d.ackFiles.file, d.spill.file} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
