package overlay

import (
	"os"
	"slices"

	"swarmboot/internal/platform/vfs"
)

// WriteAt writes p, at any alignment, without reading the base. Once it returns, the write
// survives the death of the process. If it fails, each sector is old or new.
func (d *Disk) WriteAt(p []byte, off int64) error { return d.finishChange(d.write(p, off, byGuest)) }

// StageAt is WriteAt without the ack file, which is half of a small write's cost. The guest must not hear of the write before Acknowledge has succeeded.
func (d *Disk) StageAt(p []byte, off int64) error { return d.write(p, off, byGuestStaged) }

// Acknowledge gives every staged write the promise of WriteAt.
func (d *Disk) Acknowledge() error {
	d.appending.Lock()
	err := d.usable()
	if err == nil && d.staged {
		err = d.noteAck(0)
		d.staged = err != nil
	}
	d.appending.Unlock()
	return d.finishChange(err)
}

// Zero makes a range read as zeros, whatever the base holds.
func (d *Disk) Zero(off, length int64) error { return d.finishChange(d.zero(off, length)) }

func (d *Disk) finishChange(err error) error {
	if err == nil && (d.writeThrough || d.unnoted.Load() > d.flushed.Load()) {
		return d.flushQuickly()
	}
	return err
}

func (d *Disk) write(p []byte, off int64, by author) error {
	length := int64(len(p))
	if err := d.checkRange(off, length); err != nil || length == 0 {
		return err
	}
	records := length/d.policy.recordSize + 2
	if err := d.admit(bodySize(length)+records*(headerSize+sumSize), writing); err != nil {
		return err
	}
	defer d.appending.Unlock()
	return d.appendData(p, off, by)
}

func (d *Disk) zero(off, length int64) error {
	if err := d.checkRange(off, length); err != nil || length == 0 {
		return err
	}
	if err := d.admit(headerSize, d.purposeOfZeroing(off, length)); err != nil {
		return err
	}
	defer d.appending.Unlock()
	return d.appendRecord(header{kind: kindZero, off: off, length: length}, nil, byGuest)
}

// appendData cuts p into records at the edges of the guest's blocks, so that a power loss tears
// no sector. The caller holds d.appending.
func (d *Disk) appendData(p []byte, off int64, by author) error {
	for len(p) > 0 {
		n := min(int64(len(p)), d.policy.recordSize-off%chunkSize)
		if err := d.appendRecord(header{kind: kindData, off: off, length: n}, p[:n], by); err != nil {
			return err
		}
		p, off = p[n:], off+n
	}
	return nil
}

// author says who appends a record.
type author uint8

const (
	byGuest author = iota
	byGuestStaged
	byCompaction
)

// appendRecord adds a record to the log and the map. One that was written whole stays, even if it cannot be acknowledged.
// The caller holds d.appending.
func (d *Disk) appendRecord(h header, data []byte, by author) error {
	head, err := d.head()
	if err != nil {
		return err
	}
	if d.torn {
		if err := d.eraseTail(head); err != nil {
			return err
		}
	}
	if err := d.spillExcess(); err != nil {
		return err
	}
	if err := d.loadPages(h); err != nil {
		return err
	}
	h.durable = d.durable.Load()
	buf := recordBuffers.Get(newRecordBuffer)
	defer recordBuffers.Put(buf)
	if _, err := head.unsynced().WriteAt(d.salt.encode(buf[:], d.end, h, data), d.end-head.start); err != nil {
		d.torn = true
		_ = d.cutTail(head) // for its room; the next record erases it
		return err
	}
	switch by {
	case byGuest:
		err = d.noteAck(h.size())
	case byGuestStaged:
		d.staged = true
	}
	d.mu.Lock()
	d.apply(head, h)
	if by != byCompaction {
		d.revision++
		if d.tally.toMove > 0 {
			d.tally.toMove += headerSize + sumSize // the record may have split an extent that the pass has yet to move
		}
	} else {
		d.tally.toMove = max(0, d.tally.toMove-h.size())
		d.tally.moved += h.size() + replayPerRecord
	}
	d.wakeIfDue()
	d.mu.Unlock()
	return err
}

// noteAck has the ack file cover the log and size bytes more, or else leaves that to the flush of finishChange. The caller holds d.appending.
func (d *Disk) noteAck(size int64) error {
	if d.writeThrough { // an ack file would claim the record too soon
		return nil
	}
	err := d.acknowledge(size)
	if vfs.NoRoom(err) {
		d.unnoted.Store(d.end + size)
		return nil
	}
	if err == nil {
		d.raiseWatermark(d.end + size)
	}
	return err
}

// apply takes in the record at the end of the log, which is in s. It must follow loadPages.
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
	if n := len(d.segments); n > 0 {
		last := d.segments[n-1]
		if d.end-last.start < d.policy.segmentSize {
			return last, nil
		}
		last.unsynced().FreePreallocated()
	}
	s := &segment{start: d.end, end: d.end}
	var file vfs.File
	if err := d.policy.reserve(func() (err error) { // for its name, and not for its records
		file, err = d.openSegment(s, os.O_RDWR|os.O_CREATE)
		return err
	}); err != nil {
		return nil, err
	}
	d.keepOpen(s, file)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.segments = append(slices.Clip(d.segments), s)
	return s, nil
}
