package guest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"

	"swarmboot/internal/lab/synth"
	"swarmboot/internal/lab/trace"
)

const (
	sectorSize = 512
	regionSize = 32 * sectorSize // compared at once: small enough to stay in the first-level cache
)

var scratch = sync.Pool{New: func() any { return new([regionSize]byte) }}

// model knows what one guest's disk may hold: the image plus the guest's own writes.
type model struct {
	image   synth.Source
	salt    uint64 // makes this guest's writes unlike any other guest's
	writes  uint64
	regions map[int64]*region // those with a written sector
	dirty   []*sector         // written since the last flush
}

type region [regionSize / sectorSize]sector

// sector lists allowed contents: none if it was never written, and one unless a write's fate is in doubt.
// The allowed lists are shared, and never changed in place.
type sector struct {
	allowed []*layer // what a read may return now
	undone  []*layer // what it may also return if unflushed writes get lost
}

// layer is one write on top of older content. A nil layer is the image.
type layer struct {
	key        uint64
	start, end int64
	below      *layer
}

var imageOnly = []*layer{nil}

func newModel(image synth.Source, guestID int) *model {
	return &model{image: image, salt: uint64(guestID+1) << 32, regions: map[int64]*region{}}
}

// compose fills data with bytes that no other write has, and returns the write.
func (m *model) compose(data []byte, offset int64) *layer {
	m.writes++
	write := &layer{key: synth.Mix(m.salt + m.writes), start: offset, end: offset + int64(len(data))}
	write.paint(data, offset)
	return write
}

// wrote records a write. One that was refused may or may not have happened.
func (m *model) wrote(write *layer, acknowledged bool) {
	whole := []*layer{write}
	for at := write.start / sectorSize * sectorSize; at < write.end; at += sectorSize {
		r := m.regions[at/regionSize]
		if r == nil {
			r = new(region)
			m.regions[at/regionSize] = r
		}
		s := &r[at%regionSize/sectorSize]
		before := s.contents()
		if s.undone == nil {
			m.dirty, s.undone = append(m.dirty, s), slices.Clip(before)
		} else {
			s.undone = append(s.undone, before...)
		}
		s.allowed = whole
		if at < write.start || write.end < at+sectorSize {
			s.allowed = nil
			for _, below := range before {
				s.allowed = append(s.allowed, &layer{write.key, write.start, write.end, below})
			}
		}
		if !acknowledged {
			s.allowed = slices.Concat(s.allowed, before)
		}
	}
}

func (s *sector) contents() []*layer {
	if s.allowed == nil {
		return imageOnly
	}
	return s.allowed
}

// flushed records that earlier writes can no longer be lost.
func (m *model) flushed() {
	for _, s := range m.dirty {
		s.undone = nil
	}
	m.dirty = m.dirty[:0]
}

// lostPower records that each unflushed sector may now read as old or new.
func (m *model) lostPower() {
	for _, s := range m.dirty {
		for _, old := range s.undone {
			if !slices.Contains(s.allowed, old) {
				s.allowed = append(slices.Clip(s.allowed), old)
			}
		}
	}
}

// check counts the bytes of a read that the disk may not hold, and finds the first.
func (m *model) check(got []byte, offset int64) (wrong, first int64, err error) {
	buf := scratch.Get().(*[regionSize]byte)
	defer scratch.Put(buf)
	for len(got) > 0 {
		step, r := int64(regionSize), m.regions[offset/regionSize]
		contents := imageOnly
		if r != nil {
			step, contents = sectorSize, r[offset%regionSize/sectorSize].contents()
		}
		part := got[:min(int64(len(got)), step-offset%step)]
		want, fewest, at := buf[:len(part)], int64(len(part))+1, int64(0)
		for _, content := range contents {
			if !content.covers(offset, len(part)) {
				if n, err := m.image.ReadAt(want, offset); n < len(want) {
					return 0, 0, fmt.Errorf("reading the image to check against: %w", err)
				}
			}
			content.paint(want, offset)
			if count, index := differences(part, want); count < fewest {
				fewest, at = count, offset+index
			}
		}
		if wrong == 0 {
			first = at
		}
		wrong, got, offset = wrong+fewest, got[len(part):], offset+int64(len(part))
	}
	return wrong, first, nil
}

// written returns reads that cover everything the guest wrote.
func (m *model) written() (reads trace.Trace) {
	const longest = 1 << 20
	for _, index := range slices.Sorted(maps.Keys(m.regions)) {
		for i, s := range m.regions[index] {
			if s.allowed == nil {
				continue
			}
			offset := index*regionSize + int64(i)*sectorSize
			length := int32(min(sectorSize, m.image.Size()-offset))
			if n := len(reads) - 1; n >= 0 && reads[n].End() == offset && reads[n].Length < longest {
				reads[n].Length += length
			} else {
				reads = append(reads, trace.Op{Kind: trace.Read, Offset: offset, Length: length})
			}
		}
	}
	return reads
}

func (l *layer) covers(offset int64, length int) bool {
	return l != nil && l.start <= offset && offset+int64(length) <= l.end
}

// paint draws the layer, and those below it, onto buf, which stands for the disk at offset.
func (l *layer) paint(buf []byte, offset int64) {
	if l == nil {
		return
	}
	l.below.paint(buf, offset)
	for at, end := max(l.start, offset), min(l.end, offset+int64(len(buf))); at < end; {
		word := synth.Mix(l.key + uint64(at/8))
		if at%8 == 0 && at+8 <= end {
			binary.LittleEndian.PutUint64(buf[at-offset:], word)
			at += 8
		} else {
			buf[at-offset] = byte(word >> (at % 8 * 8))
			at++
		}
	}
}

func differences(got, want []byte) (count, first int64) {
	if bytes.Equal(got, want) {
		return 0, 0
	}
	for i, b := range slices.Backward(got) {
		if b != want[i] {
			count, first = count+1, int64(i)
		}
	}
	return count, first
}
