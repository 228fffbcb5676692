package overlay

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"

	"swarmboot/internal/platform/vfs"
)

// recover rebuilds the state from the checkpoint and the longest sound run of records after it.
// It destroys nothing unless what follows that run can be a torn tail.
func (d *Disk) recover() error {
	starts, err := listSegments(d.fs, d.dir)
	if err != nil {
		return err
	}
	acknowledged, err := d.findAckFiles()
	if err != nil {
		return err
	}
	version, err := d.loadCheckpoint()
	if err != nil {
		return err
	}
	flag := 0
	if version == optionalMark {
		flag = os.O_CREATE
	}
	m, markErr := d.openMark(flag)
	if markErr != nil && (version != optionalMark || !errors.Is(markErr, errNoMark)) {
		return markErr
	}
	flushed, err := d.restoreFromWAL(m, starts)
	if err != nil {
		return err
	}
	durable := max(d.end, m.pos)
	// Only an exact mark shows that what cannot be read was never flushed.
	unflushed := func(err error) bool { return m.exact && d.end >= max(durable, flushed) && errors.Is(err, syscall.EIO) }
	stop, err := d.replay(starts, durable)
	if err != nil {
		return err
	}
	if stop != nil && !errors.Is(stop, ErrDamaged) && !unflushed(stop) {
		return stop
	}
	if markErr != nil && d.end == 0 {
		return markErr // either all writes are lost or there were none, so refusing loses nothing
	}
	if err := d.checkSegments(); err != nil {
		return err
	}
	for _, start := range starts {
		proven, err := d.provenDurable(start, starts)
		if err != nil && !unflushed(err) {
			return err
		}
		flushed = max(flushed, proven)
	}
	if d.end < flushed {
		return fmt.Errorf("%w: its log was flushed up to byte %d, but is sound only up to %d", ErrDamaged, flushed, d.end)
	}
	if d.end < acknowledged {
		return errLostUnflushed(acknowledged, d.end, stop)
	}
	d.wentBack = d.end < d.watermark.Load()
	if d.wentBack && d.policy.inUse {
		return errWentBack
	}
	if err := d.settle(starts, durable); err != nil {
		return err
	}
	d.watermark.Store(d.end)
	if version != formatVersion && d.saveCheckpoint() != nil { // on a full disk, a later checkpoint brings the new version
		d.policy.wal = 0 // since the old version excuses a lost mark
	}
	return nil
}

// listSegments returns the start of each segment in dir, in order.
func listSegments(disk vfs.FS, dir string) (starts []int64, err error) {
	entries, err := disk.ReadDir(dir)
	for _, entry := range entries {
		var s segment
		if _, err := fmt.Sscanf(entry.Name(), segmentName, &s.start); err == nil && s.name() == entry.Name() {
			starts = append(starts, s.start)
		}
	}
	return starts, err
}

func (d *Disk) loadCheckpoint() (version uint32, err error) {
	file, err := d.fs.OpenFile(d.path(checkpointName), os.O_RDONLY, 0)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return 0, err
	}
	c, err := readCheckpoint(file, size, func(e extent) {
		if d.extents.push(e) {
			_ = d.spillExcess() // on a full disk the map stays in memory
		}
	})
	d.salt, d.end, d.segments, d.tally.checkpoint = c.salt, c.end, c.segments, size
	for _, s := range c.segments {
		d.tally.log += s.end - s.start
	}
	return c.version, err
}

// checkSegments makes sure that every segment's file is there, and long enough for its records.
func (d *Disk) checkSegments() error {
	for _, s := range d.segments {
		info, err := d.fs.Stat(d.path(s.name()))
		if err != nil {
			return s.damagedIfMissing(err)
		}
		if info.Size() < s.end-s.start {
			return s.cutShort()
		}
	}
	return nil
}

// replay applies records until one is not sound or cannot be read, and says which in stop. A segment named for the position reached
// continues the log.
func (d *Disk) replay(starts []int64, durable int64) (stop, err error) {
	for {
		n := len(d.segments)
		if _, named := slices.BinarySearch(starts, d.end); named && (n == 0 || d.segments[n-1].start != d.end) {
			d.segments = append(d.segments, &segment{start: d.end, end: d.end})
		} else if n == 0 {
			return nil, nil
		}
		head := d.segments[len(d.segments)-1]
		if head.file.Load() == nil {
			if head.start <= durable {
				d.syncedBefore(head.start)
			}
			file, err := d.openSegment(head, os.O_RDWR)
			if err != nil {
				return nil, err
			}
			d.keepOpen(head, file)
		}
		h, err := d.nextRecord(head, durable)
		if err != nil {
			return err, nil
		}
		_ = d.spillExcess() // on a full disk the map stays in memory
		if err := d.loadPages(h); err != nil {
			return nil, err
		}
		d.apply(head, h)
	}
}

// nextRecord returns the header of the record at the end of the log, or ErrDamaged. The body of a
// record known to be durable is left for reads to check.
func (d *Disk) nextRecord(s *segment, durable int64) (header, error) {
	buf := d.policy.budget.borrowBuffer()
	defer d.policy.budget.returnBuffer(buf)
	return d.readRecord(buf, s, s.unsynced(), d.end, d.end >= durable)
}

// provenDurable searches a segment, past the end of the replay, for headers that say how far the
// log had been synced.
func (d *Disk) provenDurable(start int64, starts []int64) (durable int64, err error) {
	if i, _ := slices.BinarySearch(starts, start); i+1 < len(starts) && starts[i+1] <= d.end {
		return 0, nil
	}
	file, err := d.openSegment(&segment{start: start}, os.O_RDONLY)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	buf := d.policy.budget.borrowBuffer()
	defer d.policy.budget.returnBuffer(buf)
	// No record starts further in, whatever length damage has given the file. The steps overlap by a header.
	for pos := max(start, d.end); pos < start+maxSegmentSize; pos += int64(len(buf) - headerSize) {
		n, err := file.ReadAt(buf[:], pos-start)
		durable = max(durable, d.salt.latestDurable(buf[:n], pos))
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return durable, err
		}
	}
	return durable, nil
}

// latestDurable returns the most that any header in p, which was found at pos, says had been synced.
func (s salt) latestDurable(p []byte, pos int64) (durable int64) {
	for {
		i := bytes.Index(p, []byte(recordMagic))
		if i < 0 {
			return durable
		}
		if h, ok := s.parseHeader(p[i:], pos+int64(i)); ok {
			durable = max(durable, h.durable)
		}
		p, pos = p[i+1:], pos+int64(i)+1
	}
}

// settle durably removes the torn tail, so that none of its records can come back among new ones,
// and makes what was replayed durable.
func (d *Disk) settle(starts []int64, durable int64) error {
	if n := len(d.segments); n > 0 {
		head := d.segments[n-1]
		size, err := head.unsynced().Size()
		if err != nil {
			return err
		}
		d.inherited, d.torn = head.start, size > d.end-head.start
		if err := d.cutTail(head); err != nil {
			return err
		}
	}
	for _, s := range slices.Backward(d.segments) {
		if err := d.resyncRecords(s, s.unsynced(), max(s.start, durable)); err != nil {
			return err
		}
		if s.start <= durable {
			break
		}
	}
	d.dropAckFiles("")
	// This also makes the checkpoint's name durable before the files that it replaces go.
	if err := d.fs.SyncDir(d.dir); err != nil {
		return err
	}
	d.durable.Store(d.end)
	if d.end > 0 && d.resyncMark() == nil { // the disk can be read without, and the first flush tries again
		d.freeWAL()
	}
	if n := len(d.segments); n > 0 {
		d.syncedBefore(d.segments[n-1].start)
	}
	unused := slices.DeleteFunc(starts, func(start int64) bool {
		return len(d.segments) > 0 && start >= d.segments[0].start && d.segments.holding(start).start == start
	})
	for _, start := range unused {
		if err := d.fs.Remove(d.path(fmt.Sprintf(segmentName, start))); err != nil {
			return err
		}
	}
	if len(unused) == 0 {
		return nil
	}
	return d.fs.SyncDir(d.dir)
}
