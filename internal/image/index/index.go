// Package index maps an image's offsets to pieces. It is a Merkle tree whose pages are
// pieces themselves; the name of the root page is the image's digest.
package index

import (
	"context"
	"errors"
	"fmt"

	"swarmboot/internal/image/piece"
)

const (
	// MaxSize bounds an image.
	MaxSize = 1 << 44
	// AnySize tells New to accept the size that the root page states.
	AnySize = -1
)

// Entry is a data piece in its place. Gaps between entries are holes.
type Entry struct {
	Offset int64  // a multiple of piece.BlockSize
	Length uint32 // plain bytes; a multiple of piece.BlockSize, except at the end of the disk or a part
	Ref    piece.Ref
}

// End is the offset just past the entry.
func (e Entry) End() int64 { return e.Offset + int64(e.Length) }

// Index reads one image's tree, fetching pages when they are needed. It is safe for concurrent use.
type Index struct {
	source piece.Source
	top    page // an imagined page above the root, whose only row is the root
	cache  *Cache
}

// New does no I/O. Lookups fail unless the root page states the same size.
func New(source piece.Source, digest piece.Name, size int64) *Index {
	return NewCache(ownCache).Index(source, digest, size)
}

// Index is New for an index that keeps its pages in c.
func (c *Cache) Index(source piece.Source, digest piece.Name, size int64) *Index {
	root := row{length: size, ref: piece.Ref{Name: digest}}
	return &Index{source: source, cache: c,
		top: page{level: maxLevel + 1, rows: []row{root}, slots: make([]slot, 1)}}
}

// Size is the size that New was given: that of the image's disk.
func (x *Index) Size() int64 { return x.top.rows[0].length }

// Digest names the root page.
func (x *Index) Digest() piece.Name { return x.top.rows[0].ref.Name }

// Lookup appends to dst the entries that overlap a range, in order. Those beyond Size are of the image's parts.
func (x *Index) Lookup(ctx context.Context, need piece.Need, dst []Entry, off, length int64) ([]Entry, error) {
	return x.lookup(dst, off, length, func(parent *page, i int) (*page, error) {
		return x.load(ctx, need, parent, i, true)
	})
}

var errNotLoaded = errors.New("page is not in memory")

// TryLookup is Lookup without fetching. It takes no lock. On false, dst is returned as it came.
func (x *Index) TryLookup(dst []Entry, off, length int64) ([]Entry, bool) {
	dst, err := x.lookup(dst, off, length, func(*page, int) (*page, error) { return nil, errNotLoaded })
	return dst, err == nil
}

// A loader supplies the page that a parent's row names.
type loader func(parent *page, i int) (*page, error)

func (x *Index) lookup(dst []Entry, off, length int64, load loader) ([]Entry, error) {
	if length <= 0 {
		return dst, nil
	}
	root, err := child(&x.top, 0, load)
	if err != nil {
		return dst, err
	}
	found, err := overlapping(dst, root, 0, off, off+min(length, MaxSize), load)
	if err != nil {
		return dst, err
	}
	return found, nil
}

func child(parent *page, i int, load loader) (*page, error) {
	if p := parent.slots[i].get(); p != nil {
		return p, nil
	}
	return load(parent, i)
}

// overlapping appends the entries under p, which starts at base, that overlap [from, to).
func overlapping(dst []Entry, p *page, base, from, to int64, load loader) ([]Entry, error) {
	for i := p.after(from - base); i < len(p.rows) && base+p.rows[i].start < to; i++ {
		r := &p.rows[i]
		if p.level == 0 {
			dst = append(dst, r.entry(base))
			continue
		}
		below, err := child(p, i, load)
		if err != nil {
			return nil, err
		}
		dst, err = overlapping(dst, below, base+r.start, from, to, load)
		if err != nil {
			return nil, err
		}
	}
	return dst, nil
}

func (r *row) entry(base int64) Entry {
	return Entry{Offset: base + r.start, Length: uint32(r.length), Ref: r.ref}
}

// load fetches and parses a page. Every caller asks the source itself, which merges the
// requests: that way a demand read promotes a prefetch of the page, and never inherits
// another caller's cancellation. One of them parses.
func (x *Index) load(ctx context.Context, need piece.Need, parent *page, i int, evict bool) (*page, error) {
	r, s := &parent.rows[i], &parent.slots[i]
	stored, err := x.source.Get(ctx, r.ref, need)
	if err != nil {
		return nil, fmt.Errorf("index page %s: %w", r.ref.Name, err)
	}
	s.parsing.Lock()
	defer s.parsing.Unlock()
	if p := s.get(); p != nil {
		return p, nil
	}
	level := int(parent.level) - 1
	if parent == &x.top {
		level = anyLevel
	}
	p, err := new(scratch).open(stored, r, level)
	if err != nil {
		return nil, err
	}
	x.cache.add(filled{s, x}, p, evict)
	return p, nil
}
