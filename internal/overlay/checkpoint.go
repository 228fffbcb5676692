package overlay

import (
	"fmt"
	"hash/crc32"
)

const (
	checkpointName  = "checkpoint"
	checkpointMagic = "SBoverly"
	formatVersion   = 1

	checkpointHeaderSize = 32
	segmentEntrySize     = 16
	extentEntrySize      = 32
)

// checkpoint is the state that replaying the log up to end would give.
type checkpoint struct {
	salt     salt
	end      int64
	segments segments // without files; the last one, if any, ends at end
	extents  extentMap
}

func checkpointSize(segments, extents int) int64 {
	return int64(checkpointHeaderSize + segments*segmentEntrySize + extents*extentEntrySize + sumSize)
}

func (c checkpoint) encode() []byte {
	p := append(make([]byte, 0, checkpointSize(len(c.segments), c.extents.count())), checkpointMagic...)
	p = le.AppendUint32(le.AppendUint32(p, formatVersion), uint32(c.salt))
	p = le.AppendUint64(le.AppendUint64(p, uint64(c.end)), uint64(len(c.segments)))
	for _, s := range c.segments {
		p = le.AppendUint64(le.AppendUint64(p, uint64(s.start)), uint64(s.end))
	}
	for e := range c.extents.all {
		p = le.AppendUint64(le.AppendUint64(p, uint64(e.off)), uint64(e.end))
		p = le.AppendUint32(le.AppendUint32(le.AppendUint64(p, uint64(e.body)), e.skip), e.size)
	}
	return le.AppendUint32(p, crc32.Checksum(p, castagnoli))
}

var errBadCheckpoint = fmt.Errorf("%w: its checkpoint is not sound", ErrDamaged)

func parseCheckpoint(p []byte) (checkpoint, error) {
	n := len(p) - sumSize
	if n < checkpointHeaderSize || string(p[:8]) != checkpointMagic || le.Uint32(p[n:]) != crc32.Checksum(p[:n], castagnoli) {
		return checkpoint{}, errBadCheckpoint
	}
	if version := le.Uint32(p[8:]); version != formatVersion {
		return checkpoint{}, fmt.Errorf("its format is version %d, and this program reads version %d", version, formatVersion)
	}
	c := checkpoint{salt: salt(le.Uint32(p[12:])), end: int64(le.Uint64(p[16:])), extents: newExtentMap()}
	count, rest := le.Uint64(p[24:]), p[checkpointHeaderSize:n]
	if count > uint64(len(rest)/segmentEntrySize) || c.end > maxPosition ||
		!c.parseSegments(rest[:count*segmentEntrySize]) || !c.parseExtents(rest[count*segmentEntrySize:]) {
		return checkpoint{}, errBadCheckpoint
	}
	return c, nil
}

func (c *checkpoint) parseSegments(p []byte) bool {
	previous := &segment{start: -1}
	for ; len(p) > 0; p = p[segmentEntrySize:] {
		s := &segment{start: int64(le.Uint64(p)), end: int64(le.Uint64(p[8:]))}
		if s.start < previous.end || s.start == previous.start || s.end < s.start {
			return false
		}
		c.segments, previous = append(c.segments, s), s
	}
	return previous.end == c.end
}

func (c *checkpoint) parseExtents(p []byte) bool {
	for previous := (extent{}); len(p) >= extentEntrySize; p = p[extentEntrySize:] {
		e := extent{
			off: int64(le.Uint64(p)), end: int64(le.Uint64(p[8:])),
			body: int64(le.Uint64(p[16:])), skip: le.Uint32(p[24:]), size: le.Uint32(p[28:]),
		}
		if e.off < previous.end || e.end <= e.off || e.end > maxPosition || !e.zero() && !c.holds(e) {
			return false
		}
		c.extents.byEnd.Load(e.end, e)
		c.extents.live += e.cost()
		previous = e
	}
	return len(p) == 0
}

// holds reports whether e lies in a record that lies in a segment.
func (c *checkpoint) holds(e extent) bool {
	return len(c.segments) > 0 && e.body >= c.segments[0].start &&
		e.size <= maxRecord && within(int64(e.skip), e.length(), int64(e.size)) &&
		within(e.body, bodySize(int64(e.size)), c.segments.holding(e.body).end)
}
