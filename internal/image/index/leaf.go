package index

import (
	"context"
	"fmt"

	"swarmboot/internal/image/piece"
)

// LeafReader reads leaves one at a time into the same memory, and caches none. It is not safe for concurrent use.
type LeafReader struct {
	source  piece.Source
	plain   []byte
	rows    []row
	entries []Entry
}

// NewLeafReader reads from the index's source.
func (x *Index) NewLeafReader() *LeafReader { return &LeafReader{source: x.source} }

// Read returns the entries of a leaf that Walk has named. They last until the next Read.
func (r *LeafReader) Read(ctx context.Context, urgency piece.Urgency, leaf piece.Ref, off int64) ([]Entry, error) {
	p, err := r.parse(ctx, urgency, leaf)
	if err != nil {
		return nil, fmt.Errorf("index page %s: %w", leaf.Name, err)
	}
	r.rows, r.entries = p.rows, r.entries[:0]
	for i := range p.rows {
		r.entries = append(r.entries, p.rows[i].entry(off))
	}
	return r.entries, ctx.Err()
}

func (r *LeafReader) parse(ctx context.Context, urgency piece.Urgency, leaf piece.Ref) (*page, error) {
	stored, err := r.source.Get(ctx, leaf, piece.Need{Urgency: urgency})
	if err != nil {
		return nil, err
	}
	r.plain, err = piece.Decode(r.plain, stored)
	if err != nil {
		return nil, err
	}
	p, err := parsePageInto(r.rows, r.plain)
	if err == nil && p.level > 0 {
		return nil, errMalformed
	}
	return p, err
}
