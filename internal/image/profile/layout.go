package profile

import (
	"cmp"
	"context"
	"slices"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
)

// layout is an image's whole index.
type layout struct {
	entries []index.Entry // by offset
	pages   []page        // by offset, a page before those below it
}

type page struct {
	ref        piece.Ref
	start, end int64 // the part of the image that it covers
}

// path is a boot as indexes into a layout's entries.
type path []int32

func readLayout(ctx context.Context, x *index.Index) (*layout, error) {
	l := &layout{}
	err := x.Walk(ctx, piece.Bulk, func(ref piece.Ref, off, length int64) error {
		l.pages = append(l.pages, page{ref, off, off + length})
		return nil
	}, func(e index.Entry) error {
		l.entries = append(l.entries, e)
		return nil
	})
	return l, err
}

// search returns the first entry that starts at or after offset, and whether it starts there.
func (l *layout) search(offset int64) (int, bool) {
	return slices.BinarySearchFunc(l.entries, offset, func(e index.Entry, offset int64) int {
		return cmp.Compare(e.Offset, offset)
	})
}

// path leaves out offsets at which no piece starts.
func (l *layout) path(b Boot) path {
	p := make(path, 0, len(b.Offsets))
	for _, offset := range b.Offsets {
		if at, ok := l.search(offset); ok {
			p = append(p, int32(at))
		}
	}
	return p
}
