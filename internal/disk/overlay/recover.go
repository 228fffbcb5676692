package overlay

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"

	"swarmboot/internal/platform/vfs"
)

// recover rebuilds the state from the checkpoint and the longest sound run of records after it.
// It destroys nothing unless what follows that run can be a torn tail.
func (d *Disk) recover() error {
	starts, err := listSegments(d.fs, d.dir)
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
	marked, markErr := d.openMark(flag)
	if markErr != nil && (version != optionalMark || !errors.Is(markErr, errNoMark)) {
		return markErr
	}
	durable := max(d.end, marked)
	if err := d.replay(starts, durable); err != nil {
		return err
	}
	if markErr != nil && d.end == 0 {
		return markErr // either all writes are lost or there were none, so refusing loses nothing
	}
	if err := d.checkSegments(); err != nil {
		return err
	}
	for _, start := range starts {
		proven, err := d.provenDurable(start, starts)
		if err != nil {
			return err
		}
		marked = max(marked, proven)
	}
	if d.end < marked {
		return fmt.Errorf("%w: its log was flushed up to byte %d, but is sound only up to %d", ErrDamaged, marked, d.end)
	}
	if err := d.settle(starts, durable); err != nil {
		return err
	}
	if version != formatVersion {
		_ = d.saveCheckpoint() // on a full disk, a later checkpoint brings the new version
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

// replay applies records until one is not sound. A segment named for the position reached
// continues the log.
func (d *Disk) replay(starts []int64, durable int64) error {
	for {
		n := len(d.segments)
		if _, named := slices.BinarySearch(starts, d.end); named && (n == 0 || d.segments[n-1].start != d.end) {
			d.segments = append(d.segments, &segment{start: d.end, end: d.end})
		} else if n == 0 {
			return nil
		}
		head := d.segments[len(d.segments)-1]
		if head.file.Load() == nil {
			if head.start <= durable {
				d.syncedBefore(head.start)
			}
			file, err := d.openSegment(head, os.O_RDWR)
			if err != nil {
				return err
			}
			d.keepOpen(head, file)
		}
		h, err := d.nextRecord(head, durable)
		if errors.Is(err, ErrDamaged) {
			return nil
		} else if err != nil {
			return err
		}
		_ = d.spillExcess() // on a full disk the map stays in memory
		if err := d.loadPages(h); err != nil {
			return err
		}
		d.apply(head, h)
	}
}

// nextRecord returns the header of the record at the end of the log, or ErrDamaged. The body of a
// record known to be durable is left for reads to check.
func (d *Disk) nextRecord(s *segment, durable int64) (header, error) {
	buf := recordBuffers.Get().(*recordBuffer)
	defer recordBuffers.Put(buf)
	if err := d.readLog(s, buf[:headerSize], d.end, true); err != nil {
		return header{}, err
	}
	h, ok := d.salt.parseHeader(buf[:headerSize], d.end)
	if !ok {
		return h, ErrDamaged
	}
	if d.end < durable {
		return h, nil
	}
	body := buf[headerSize:h.size()]
	if err := d.readLog(s, body, d.end+headerSize, true); err != nil {
		return h, err
	}
	if sum, ok := d.salt.checkChunks(body, d.end+headerSize); !ok || sum != h.bodySum {
		return h, ErrDamaged
	}
	// After a failed sync the record may be in memory only, yet clean. Make it dirty again.
	_, err := s.unsynced().WriteAt(buf[:h.size()], d.end-s.start)
	return h, err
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
	size, err := file.Size()
	pos := max(start, d.end)
	if err != nil || start+size <= pos {
		return 0, err
	}
	rest := make([]byte, start+size-pos)
	if _, err := file.ReadAt(rest, pos-start); err != nil {
		return 0, err
	}
	for {
		i := bytes.Index(rest, []byte(recordMagic))
		if i < 0 {
			return durable, nil
		}
		if h, ok := d.salt.parseHeader(rest[i:], pos+int64(i)); ok {
			durable = max(durable, h.durable)
		}
		rest, pos = rest[i+1:], pos+int64(i)+1
	}
}

// settle durably removes the torn tail, so that none of its records can come back among new ones,
// and makes what was replayed durable.
func (d *Disk) settle(starts []int64, durable int64) error {
	if n := len(d.segments); n > 0 {
		head := d.segments[n-1]
		if err := head.unsynced().Truncate(d.end - head.start); err != nil {
			return err
		}
	}
	// This also makes the checkpoint's name durable before the files that it replaces go.
	if err := errors.Join(syncSince(d.segments, durable), d.fs.SyncDir(d.dir)); err != nil {
		return err
	}
	d.durable.Store(d.end)
	_ = d.writeMark(d.end > 0) // the log is safe without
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
