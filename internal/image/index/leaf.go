package index

import (
	"context"
	"fmt"

	"swarmboot/internal/image/piece"
)

// LeafReader reads leaves one at a time into the same memory, and caches none. It is not safe for concurrent use.
type LeafReader struct {
	source  piece.Source
	scratch scratch
	entries []Entry
}

// NewLeafReader reads from the index's source.
func (x *Index) NewLeafReader() *LeafReader { return &LeafReader{source: x.source} }

// Read returns the entries of a leaf that Walk has named. They last until the next Read.
func (r *LeafReader) Read(ctx context.Context, urgency piece.Urgency, leaf piece.Ref, off, length int64) ([]Entry, error) {
	p, err := r.page(ctx, urgency, &row{length: length, ref: leaf})
	if err != nil {
		return nil, err
	}
	r.entries = r.entries[:0]
	for i := range p.rows {
		r.entries = append(r.entries, p.rows[i].entry(off))
	}
	return r.entries, ctx.Err()
}

// page lasts until the next call.
func (r *LeafReader) page(ctx context.Context, urgency piece.Urgency, leaf *row) (*page, error) {
	stored, err := r.source.Get(ctx, leaf.ref, piece.Need{Urgency: urgency})
	if err != nil {
		return nil, fmt.Errorf("index page %s: %w", leaf.ref.Name, err)
	}
	return r.scratch.open(stored, leaf, 0)
}
