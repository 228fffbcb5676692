package overlay

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"swarmboot/internal/vfs"
)

// recover rebuilds the state from the checkpoint and the longest sound run of records after it.
// It destroys nothing unless what follows that run can be a torn tail.
func (d *Disk) recover() error {
	starts, err := listSegments(d.fs, d.dir)
	if err != nil {
		return err
	}
	if err := d.loadCheckpoint(); err != nil {
		return err
	}
	marked, err := d.openMark()
	if err != nil {
		return err
	}
	durable := max(d.end, marked)
	if err := d.replay(starts, durable); err != nil {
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
	return d.settle(starts, durable)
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

func (d *Disk) loadCheckpoint() error {
	data, err := vfs.ReadFile(d.fs, d.path(checkpointName))
	if err != nil {
		return err
	}
	c, err := parseCheckpoint(data)
	if err != nil {
		return err
	}
	d.salt, d.end, d.extents, d.tally.checkpoint = c.salt, c.end, c.extents, int64(len(data))
	for _, s := range c.segments {
		if err := d.openSegment(s); err != nil {
			return err
		}
		d.tally.log += s.end - s.start
	}
	return nil
}

func (d *Disk) openSegment(s *segment) (err error) {
	s.file, err = d.fs.OpenFile(d.path(s.name()), os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s is missing", ErrDamaged, s.name())
	}
	if err == nil {
		d.segments = append(d.segments, s)
	}
	return err
}

// replay applies records until one is not sound. A segment named for the position reached
// continues the log.
func (d *Disk) replay(starts []int64, durable int64) error {
	for {
		n := len(d.segments)
		if _, named := slices.BinarySearch(starts, d.end); named && (n == 0 || d.segments[n-1].start != d.end) {
			if err := d.openSegment(&segment{start: d.end, end: d.end}); err != nil {
				return err
			}
		} else if n == 0 {
			return nil
		}
		if err := d.replayRecord(d.segments[len(d.segments)-1], durable); errors.Is(err, ErrDamaged) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// replayRecord applies the next record, or returns ErrDamaged. The body of a record known to be
// durable is left for reads to check.
func (d *Disk) replayRecord(s *segment, durable int64) error {
	d.record = slices.Grow(d.record[:0], headerSize)[:headerSize]
	if err := s.readAt(d.record, d.end); err != nil {
		return err
	}
	h, ok := d.salt.parseHeader(d.record, d.end)
	if !ok {
		return ErrDamaged
	}
	if d.end >= durable {
		d.record = slices.Grow(d.record, int(h.size())-headerSize)[:h.size()]
		body := d.record[headerSize:]
		if err := s.readAt(body, d.end+headerSize); err != nil {
			return err
		}
		if sum, ok := d.salt.checkChunks(body, d.end+headerSize); !ok || sum != h.bodySum {
			return ErrDamaged
		}
		// After a failed sync the record may be in memory only, yet clean. Make it dirty again.
		if _, err := s.file.WriteAt(d.record, d.end-s.start); err != nil {
			return err
		}
	}
	d.apply(s, h)
	return nil
}

// provenDurable searches a segment, past the end of the replay, for headers that say how far the
// log had been synced.
func (d *Disk) provenDurable(start int64, starts []int64) (durable int64, err error) {
	if i, _ := slices.BinarySearch(starts, start); i+1 < len(starts) && starts[i+1] <= d.end {
		return 0, nil
	}
	s := &segment{start: start}
	if s.file, err = d.fs.OpenFile(d.path(s.name()), os.O_RDONLY, 0); err != nil {
		return 0, err
	}
	defer s.file.Close()
	size, err := s.file.Size()
	pos := max(start, d.end)
	if err != nil || start+size <= pos {
		return 0, err
	}
	rest := make([]byte, start+size-pos)
	if err := s.readAt(rest, pos); err != nil {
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
		if err := head.file.Truncate(d.end - head.start); err != nil {
			return err
		}
	}
	// This also makes the checkpoint's name durable before the files that it replaces go.
	if err := errors.Join(d.syncSince(d.segments, durable), d.fs.SyncDir(d.dir)); err != nil {
		return err
	}
	d.setDurable(d.end)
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
