package overlay

import (
	"bufio"
	"fmt"
	"io"

	"swarmboot/internal/platform/checksum"
)

const (
	checkpointName  = "checkpoint"
	checkpointMagic = "SBoverly"
	formatVersion   = 2
	// optionalMark is the version that could lose its mark in a power loss. Its bytes are the same.
	optionalMark = 1

	checkpointHeaderSize = 32
	segmentEntrySize     = 16
	streamBuffer         = 256 << 10 // so that a checkpoint of any size takes little memory, and few system calls
)

// checkpoint says where the replay of the log starts. On disk the map's extents follow it.
type checkpoint struct {
	version  uint32
	salt     salt
	end      int64
	segments segments // the last one, if any, ends at end
}

// extentWalk visits extents in order, until the first error.
type extentWalk func(visit func(extent) error) error

func noExtents(func(extent) error) error { return nil }

func checkpointSize(segments, extents int) int64 {
	return int64(checkpointHeaderSize + segments*segmentEntrySize + extents*extentSize + sumSize)
}

// writeTo returns the checkpoint's size.
func (c checkpoint) writeTo(w io.Writer, extents extentWalk) (size int64, err error) {
	p := le.AppendUint32(le.AppendUint32([]byte(checkpointMagic), c.version), uint32(c.salt))
	p = le.AppendUint64(le.AppendUint64(p, uint64(c.end)), uint64(len(c.segments)))
	for _, s := range c.segments {
		p = le.AppendUint64(le.AppendUint64(p, uint64(s.start)), uint64(s.end))
	}
	sum := checksum.Castagnoli
	err = extents(func(e extent) error {
		p = e.appendTo(p)
		if len(p) < streamBuffer {
			return nil
		}
		_, err := io.MultiWriter(w, &sum).Write(p)
		size, p = size+int64(len(p)), p[:0]
		return err
	})
	if err != nil {
		return 0, err
	}
	n, err := w.Write(sum.Append(p, 0))
	return size + int64(n), err
}

var errBadCheckpoint = fmt.Errorf("%w: its checkpoint is not sound", ErrDamaged)

// readCheckpoint checks a checkpoint of that size, and passes its extents to add, which must be forgotten if it fails.
// The checksum comes last, since damage may have given the file a length that takes hours to read.
func readCheckpoint(file io.ReaderAt, size int64, add func(extent)) (checkpoint, error) {
	if size < checkpointSize(0, 0) {
		return checkpoint{}, errBadCheckpoint
	}
	r := bufio.NewReaderSize(io.NewSectionReader(file, 0, size-sumSize), int(min(size, streamBuffer)))
	p := make([]byte, checkpointHeaderSize)
	if _, err := io.ReadFull(r, p); err != nil {
		return checkpoint{}, err
	}
	c := checkpoint{version: le.Uint32(p[8:]), salt: salt(le.Uint32(p[12:])), end: int64(le.Uint64(p[16:]))}
	if string(p[:8]) != checkpointMagic {
		return c, errBadCheckpoint
	}
	if c.version < optionalMark || c.version > formatVersion {
		if err := checkCheckpointSum(file, size); err != nil {
			return c, err
		}
		return c, fmt.Errorf("its format is version %d, and this program reads versions up to %d", c.version, formatVersion)
	}
	count, rest := le.Uint64(p[24:]), uint64(size-checkpointSize(0, 0))
	if count > rest/segmentEntrySize || (rest-count*segmentEntrySize)%extentSize != 0 || c.end > maxPosition {
		return c, errBadCheckpoint
	}
	if err := c.readSegments(r, count); err != nil {
		return c, err
	}
	if err := c.readExtents(r, (rest-count*segmentEntrySize)/extentSize, add); err != nil {
		return c, err
	}
	return c, checkCheckpointSum(file, size)
}

func checkCheckpointSum(file io.ReaderAt, size int64) error {
	if size < checkpointSize(0, 0) {
		return errBadCheckpoint
	}
	sum, buf := checksum.Castagnoli, make([]byte, min(size, streamBuffer))
	if _, err := io.CopyBuffer(&sum, io.NewSectionReader(file, 0, size-sumSize), buf); err != nil {
		return err
	}
	if _, err := file.ReadAt(buf[:sumSize], size-sumSize); err != nil {
		return err
	}
	if _, sound := sum.Cut(buf[:sumSize]); !sound {
		return errBadCheckpoint
	}
	return nil
}

func (c *checkpoint) readSegments(r io.Reader, count uint64) error {
	p, previous := make([]byte, segmentEntrySize), &segment{start: -1}
	for range count {
		if _, err := io.ReadFull(r, p); err != nil {
			return err
		}
		s := &segment{start: int64(le.Uint64(p)), end: int64(le.Uint64(p[8:]))}
		if s.start < previous.end || s.start == previous.start || s.end < s.start {
			return errBadCheckpoint
		}
		c.segments, previous = append(c.segments, s), s
	}
	if previous.end != c.end {
		return errBadCheckpoint
	}
	return nil
}

func (c *checkpoint) readExtents(r io.Reader, count uint64, add func(extent)) error {
	p, previous := make([]byte, extentSize), extent{}
	for range count {
		if _, err := io.ReadFull(r, p); err != nil {
			return err
		}
		e := parseExtent(p)
		if e.off < previous.end || e.end <= e.off || e.end > maxPosition || !e.zero() && !c.holds(e) {
			return errBadCheckpoint
		}
		add(e)
		previous = e
	}
	return nil
}

// holds reports whether e lies in a record that lies in a segment.
func (c *checkpoint) holds(e extent) bool {
	return len(c.segments) > 0 && e.body >= c.segments[0].start &&
		e.size <= maxRecord && within(int64(e.skip), e.length(), int64(e.size)) &&
		within(e.body, bodySize(int64(e.size)), c.segments.holding(e.body).end)
}
