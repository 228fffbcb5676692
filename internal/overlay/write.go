package overlay

import (
	"fmt"
	"io/fs"
	"os"
	"slices"
)

// WriteAt writes p, at any alignment, without reading the base. Once it returns, the write
// survives the death of the process. If it fails, each sector is old or new.
func (d *Disk) WriteAt(p []byte, off int64) error {
	length := int64(len(p))
	if err := d.checkRange(off, length); err != nil || length == 0 {
		return err
	}
	records := length/d.policy.recordSize + 2
	if err := d.admit(bodySize(length)+records*(headerSize+sumSize), false); err != nil {
		return err
	}
	defer d.appending.Unlock()
	return d.appendData(p, off)
}

// Zero makes a range read as zeros, whatever the base holds.
func (d *Disk) Zero(off, length int64) error {
	if err := d.checkRange(off, length); err != nil || length == 0 {
		return err
	}
	if err := d.admit(headerSize, true); err != nil {
		return err
	}
	defer d.appending.Unlock()
	return d.appendRecord(header{kind: kindZero, off: off, length: length}, nil)
}

// appendData cuts p into records at the edges of the guest's blocks, so that a power loss tears
// no sector. The caller holds d.appending.
func (d *Disk) appendData(p []byte, off int64) error {
	for len(p) > 0 {
		n := min(int64(len(p)), d.policy.recordSize-off%chunkSize)
		if err := d.appendRecord(header{kind: kindData, off: off, length: n}, p[:n]); err != nil {
			return err
		}
		p, off = p[n:], off+n
	}
	return nil
}

// appendRecord adds a record to the log and the map. What a failed attempt leaves in the file is
// overwritten by the next. The caller holds d.appending.
func (d *Disk) appendRecord(h header, data []byte) error {
	head, err := d.head()
	if err != nil {
		return err
	}
	h.durable = d.durable.Load()
	d.record = d.salt.encode(d.record, d.end, h, data)
	if _, err := head.file.WriteAt(d.record, d.end-head.start); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.apply(head, h)
	d.wakeIfDue()
	return nil
}

// apply takes in the record at the end of the log, which is in s.
func (d *Disk) apply(s *segment, h header) {
	d.extents.put(h.extent(d.end))
	d.end += h.size()
	s.end = d.end
	d.tally.log += h.size()
	d.tally.replay += h.size() + replayPerRecord
}

// head returns the segment to append to, starting a new one if the last is full.
// The caller holds d.appending.
func (d *Disk) head() (*segment, error) {
	if err := d.usable(); err != nil {
		return nil, err
	}
	if n := len(d.segments); n > 0 && d.end-d.segments[n-1].start < d.policy.segmentSize {
		return d.segments[n-1], nil
	}
	s := &segment{start: d.end, end: d.end}
	var err error
	if s.file, err = d.fs.OpenFile(d.path(s.name()), os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.segments = append(slices.Clip(d.segments), s)
	return s, nil
}

func (d *Disk) usable() error {
	if d.closed.Load() {
		return fs.ErrClosed
	}
	return d.syncFailure()
}

func (d *Disk) syncFailure() error {
	if err := d.broken.Load(); err != nil {
		return *err
	}
	return nil
}

// Flush makes every finished write survive a power loss. Concurrent flushes share one sync.
// After a sync has failed, every flush and write fails until the overlay is opened again.
func (d *Disk) Flush() error {
	d.mu.RLock()
	target := d.end
	d.mu.RUnlock()
	if d.durable.Load() < target {
		d.syncing.Lock()
		defer d.syncing.Unlock()
	}
	if err := d.usable(); err != nil || d.durable.Load() >= target {
		return err
	}
	return d.syncLog()
}

// syncLog makes the whole log durable. The caller holds d.syncing.
func (d *Disk) syncLog() error {
	d.mu.RLock()
	log, end := d.segments, d.end
	d.mu.RUnlock()
	durable := d.durable.Load()
	if err := d.syncFailure(); err != nil || end == durable {
		return err
	}
	if err := d.syncSince(log, durable); err != nil {
		// The kernel may have dropped the pages that it could not write; a retry would succeed.
		failure := fmt.Errorf("overlay %s could not be synced: %w", d.dir, err)
		d.broken.Store(&failure)
		return failure
	}
	d.setDurable(end)
	return nil
}

// syncSince syncs the files that reach past pos, and the names of those that may be new.
func (d *Disk) syncSince(log segments, pos int64) error {
	for _, s := range slices.Backward(log) {
		if err := s.file.Sync(); err != nil {
			return err
		}
		if s.start <= pos {
			break
		}
	}
	if len(log) == 0 || log[len(log)-1].start >= pos {
		return d.fs.SyncDir(d.dir)
	}
	return nil
}
