package index

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"

	"swarmboot/internal/image/piece"
)

const (
	pageVersion = 1
	// Version is the newest version of a page that this program reads. Only the root of an image with parts has it.
	Version  = 2
	maxLevel = 8
	// minRowBytes is three one-byte numbers and a name.
	minRowBytes = 3 + len(piece.Name{})
)

// A page lists the pieces (level 0) or the pages one level down that cover part of an image.
type page struct {
	level uint8
	span  int64  // bytes covered, holes included; with parts, the disk's alone
	parts []Part // only in a root
	rows  []row  // ascending, disjoint, and inside the span; with parts, one for each file that has data
	slots []slot // one for each row of a parsed page above level 0
}

// A row starts on a block edge, and ends on one or at the end of the span.
// Its start is relative to the page's, so that a page keeps its name when its content moves.
type row struct {
	start, length int64
	ref           piece.Ref
}

func (r *row) end() int64 { return r.start + r.length }

// blockEdge rounds an offset up.
func blockEdge(off int64) int64 { return (off + piece.BlockSize - 1) &^ (piece.BlockSize - 1) }

// after returns the position of the first row that ends after off.
func (p *page) after(off int64) int {
	return sort.Search(len(p.rows), func(i int) bool { return p.rows[i].end() > off })
}

func (p *page) marshal() []byte {
	data := binary.AppendUvarint([]byte{pageVersion, p.level}, uint64(p.span))
	if len(p.parts) > 0 {
		data[0] = Version
		data = appendParts(data, p.parts)
	}
	var end int64
	for _, r := range p.rows {
		data = binary.AppendUvarint(data, uint64(r.start-end)/piece.BlockSize)
		data = binary.AppendUvarint(data, uint64(r.length))
		data = binary.AppendUvarint(data, uint64(r.ref.Size))
		data = append(data, r.ref.Name[:]...)
		end = blockEdge(r.end())
	}
	return data
}

// write passes the page's stored form to emit.
func (p *page) write(emit func(name piece.Name, stored []byte) error) (piece.Ref, error) {
	stored := piece.Raw.Encode(nil, p.marshal())
	ref := piece.Ref{Name: piece.Sum(stored), Size: uint32(len(stored))}
	return ref, emit(ref.Name, stored)
}

var errMalformed = errors.New("not a well-formed index page")

// scratch is the memory that opening a page takes.
type scratch struct {
	plain []byte
	rows  []row
}

const anyLevel = -1

// open parses the page that a row names, and checks that it fits there. It overwrites the last page that it opened.
func (s *scratch) open(stored []byte, r *row, level int) (p *page, err error) {
	s.plain, err = piece.Decode(s.plain, stored)
	if err == nil {
		p, err = parsePageInto(s.rows, s.plain)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("index page %s: %w", r.ref.Name, err)
	case p.span != r.length && r.length != AnySize:
		return nil, fmt.Errorf("index page %s covers %d bytes, not %d", r.ref.Name, p.span, r.length)
	case (int(p.level) != level || p.parts != nil) && level != anyLevel:
		return nil, fmt.Errorf("index page %s is at the wrong level", r.ref.Name)
	}
	s.rows = p.rows
	return p, nil
}

func parsePage(data []byte) (*page, error) { return parsePageInto(nil, data) }

// parsePageInto overwrites rows, if they have room for the page's.
func parsePageInto(rows []row, data []byte) (*page, error) {
	if len(data) < 3 {
		return nil, errMalformed
	}
	version := data[0]
	if version != pageVersion && version != Version {
		return nil, fmt.Errorf("index page has version %d; this Swarmboot reads versions %d and %d", version, pageVersion, Version)
	}
	p := &page{level: data[1], rows: slices.Grow(rows[:0], len(data)/minRowBytes)}
	data, ok := data[2:], p.level <= maxLevel
	number := func(limit int64) int64 {
		value, n := binary.Uvarint(data)
		if n <= 0 || limit < 0 || value > uint64(limit) {
			ok = false
			return 0
		}
		data = data[n:]
		return int64(value)
	}
	p.span = number(MaxSize)
	limit := p.span
	var files []Range
	if version == Version {
		p.parts = make([]Part, number(MaxParts))
		for i := range p.parts {
			length := number(MaxSize)
			length = min(length, int64(len(data))) // The size is then missing.
			p.parts[i].Name, data = string(data[:length]), data[length:]
			p.parts[i].Size = number(MaxSize)
		}
		var err error
		limit, err = PlaceParts(p.span, p.parts)
		ok, files = ok && err == nil && len(p.parts) > 0 && p.level > 0, p.files()
	}
	for end := int64(0); ok && len(data) > 0; {
		var r row
		r.start = end + number((limit-end)/piece.BlockSize)*piece.BlockSize
		r.length = number(limit - r.start)
		r.ref.Size = uint32(number(piece.MaxStored))
		ok = ok && r.length > 0 && r.start%piece.BlockSize == 0 && len(data) >= len(r.ref.Name) &&
			(p.level > 0 || r.length <= piece.MaxPlain)
		end = r.end()
		if files == nil {
			ok = ok && (r.length%piece.BlockSize == 0 || end == p.span)
		} else {
			ok, end = ok && slices.Contains(files, Range{r.start, r.length}), blockEdge(end)
		}
		data = data[copy(r.ref.Name[:], data):]
		p.rows = append(p.rows, r)
	}
	if !ok {
		return nil, errMalformed
	}
	if p.level > 0 {
		p.slots = make([]slot, len(p.rows))
	}
	return p, nil
}

// IsPage reports whether stored bytes have the form of an index page.
func IsPage(stored []byte) bool { return asPage(stored) != nil }

// LeafRefs returns the pieces that a page of the lowest level lists, in order, or nil if stored is anything else.
func LeafRefs(stored []byte) (refs []piece.Ref) {
	if p := asPage(stored); p != nil && p.level == 0 {
		for _, r := range p.rows {
			refs = append(refs, r.ref)
		}
	}
	return refs
}

func asPage(stored []byte) *page {
	if plain, isRaw := bytes.CutPrefix(stored, piece.Raw.Encode(nil, nil)); isRaw {
		if p, err := parsePage(plain); err == nil {
			return p
		}
	}
	return nil
}
