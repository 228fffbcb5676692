package publish

import (
	"context"
	"slices"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
)

// A delta is a disk that is known to equal a published image, its base, outside some ranges. It is read only around
// those ranges, and still gets the pieces that a whole reading would give. See journal/reading-the-change.md.
//
// Cutting has no memory between pieces. So from an offset at which neither the disk nor the base has a piece open,
// equal bytes give equal pieces. Each changed range is therefore widened to two such boundaries of the base. If the disk
// has a piece open at the second, reading goes on through a seam, from boundary to boundary, until it has none.
type delta struct {
	base    *baseImage
	changed []index.Range // in order, disjoint and inside the disk
}

func (d *delta) changedBytes() (sum int64) {
	for _, r := range d.changed {
		sum += r.Length
	}
	return sum
}

// split starts the segments around the changed ranges, in order. Each says which of the base's pieces come before it.
func (d *delta) split(ctx context.Context, in *input, room *room, start func(*segment)) error {
	var kept index.Range
	var from, to int64 // have yet to be read
	// readUpTo reads them. The disk equals the base from there to limit.
	readUpTo := func(limit int64) error {
		err := in.splitRange(ctx, from, to, room, func(s *segment) {
			s.kept, kept = kept, index.Range{}
			if s.last && to < in.Size {
				s.last, s.seamLimit = false, limit
			}
			start(s)
		})
		kept = index.Range{Offset: to, Length: limit - to}
		return err
	}
	for _, r := range d.changed {
		// A piece may have ended because of the block that follows it, so that block must be unchanged too.
		next, err := d.base.boundaryBefore(max(0, r.Offset-piece.BlockSize))
		if err != nil {
			return err
		}
		if next > to+piece.MaxPlain { // A seam would mostly cross a shorter gap.
			if err := readUpTo(next); err != nil {
				return err
			}
			from = next
		}
		to, err = d.base.boundaryAfter(r.End())
		if err != nil {
			return err
		}
		to = min(to, in.Size)
	}
	if err := readUpTo(in.Size); err != nil {
		return err
	}
	end := in.newSegment(in.Size)
	end.kept, end.last = kept, true
	if _, err := room.enter(ctx, end, 0); err != nil {
		return err
	}
	start(end)
	return nil
}

// readSeam lengthens a segment that ends a delta's range, until no piece is open at its end or it has reached its limit.
// left has the marks of the piece that is open at its start.
func (s *segment) readSeam(left []mark) error {
	if s.end() >= s.seamLimit {
		return nil
	}
	space := scratches.Get().(*scratch)
	defer scratches.Put(space)
	for open := slices.Concat(left, s.marks); s.end() < s.seamLimit; {
		_, rest := cut(open, false)
		if rest == len(open) {
			break
		}
		next, err := s.in.delta.base.boundaryAfter(s.end() + 1)
		if err != nil {
			return err
		}
		data := space.plain[:min(next, s.seamLimit)-s.end()]
		if err := s.in.read(data, s.end()); err != nil {
			return err
		}
		known := len(s.marks)
		s.marks = appendMarks(s.marks, data, s.in.cutting)
		open = append(open[rest:], s.marks[known:]...)
		s.length += len(data)
		s.seamBytes += len(data)
	}
	s.last = s.end() == s.in.Size
	return nil
}

// keep adds the base's pieces between two of its boundaries to an index, and returns their bytes.
func (d *delta) keep(builder *index.Builder, from, to int64) (bytes int64, err error) {
	const step = 256 << 20 // bounds the entries in memory
	var entries []index.Entry
	for from < to {
		end := min(to, from+step)
		entries, err = d.base.lookup(entries[:0], from, end)
		if err != nil {
			return 0, err
		}
		for _, e := range entries {
			if err := builder.Add(e); err != nil {
				return 0, err
			}
			bytes, end = bytes+int64(e.Length), max(end, e.End())
		}
		from = end
	}
	return bytes, nil
}
