package profile

import (
	"context"
	"sort"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
)

// layout is an image's index down to the names of its leaves, which is about a five-hundredth of it.
type layout struct {
	pages  []page // by offset, a page before those below it
	leaves []page // by offset
	reader *index.LeafReader
}

type page struct {
	ref        piece.Ref
	start, end int64 // the part of the image that it covers
}

func readLayout(ctx context.Context, x *index.Index) (*layout, error) {
	l := &layout{reader: x.NewLeafReader()}
	err := x.Walk(ctx, piece.Bulk, func(ref piece.Ref, off, length int64) error {
		l.pages = append(l.pages, page{ref, off, off + length})
		return nil
	}, nil)
	if err != nil {
		return nil, err
	}
	parts, err := x.Parts(ctx, piece.Need{Urgency: piece.Bulk})
	if len(parts) > 0 { // The root states only the disk's range. It is above the parts too, and is never a leaf.
		l.pages[0].end = index.MaxSize
	}
	for i, p := range l.pages {
		if i == 0 && len(parts) > 0 {
			continue
		}
		if i+1 == len(l.pages) || l.pages[i+1].start >= p.end { // nothing is below it
			l.leaves = append(l.leaves, p)
		}
	}
	return l, err
}

// leafAt reports false if no leaf covers the offset.
func (l *layout) leafAt(offset int64) (page, bool) {
	i := sort.Search(len(l.leaves), func(i int) bool { return l.leaves[i].end > offset })
	if i == len(l.leaves) || l.leaves[i].start > offset {
		return page{}, false
	}
	return l.leaves[i], true
}

// entries last until the next call.
func (l *layout) entries(ctx context.Context, leaf page) ([]index.Entry, error) {
	return l.reader.Read(ctx, piece.Bulk, leaf.ref, leaf.start, leaf.end-leaf.start)
}
