package index

import (
	"context"
	"errors"

	"swarmboot/internal/image/piece"
)

// ErrSkipPage tells Walk, from the page callback, to leave out that page and all that it covers.
var ErrSkipPage = errors.New("skip this page")

// Walk visits the tree in offset order, each page before it is fetched and before what it
// covers. Either callback may be nil; with no entry callback, no leaf below the root is
// fetched. A walk keeps no leaf, and pushes no page out of memory.
func (x *Index) Walk(ctx context.Context, urgency piece.Urgency,
	onPage func(ref piece.Ref, off, length int64) error, onEntry func(Entry) error) error {
	leaves := x.NewLeafReader()
	load := func(parent *page, i int) (*page, error) {
		if parent.level == 1 {
			return leaves.page(ctx, urgency, &parent.rows[i])
		}
		return x.load(ctx, piece.Need{Urgency: urgency}, parent, i, false)
	}
	var walk func(p *page, base int64) error
	walk = func(p *page, base int64) error {
		for i := range p.rows {
			r := &p.rows[i]
			if p.level == 0 {
				if onEntry == nil {
					return nil
				}
				if err := onEntry(r.entry(base)); err != nil {
					return err
				}
				continue
			}
			err := ctx.Err()
			if err == nil && onPage != nil {
				err = onPage(r.ref, base+r.start, r.length)
			}
			if errors.Is(err, ErrSkipPage) || err == nil && p.level == 1 && onEntry == nil {
				continue
			}
			if err != nil {
				return err
			}
			below, err := child(p, i, load)
			if err != nil {
				return err
			}
			if err := walk(below, base+r.start); err != nil {
				return err
			}
		}
		return nil
	}
	return walk(&x.top, 0)
}
