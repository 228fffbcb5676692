package index

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/piece"
)

// Range is a stretch of an image.
type Range struct {
	Offset int64 `json:"offset"`
	Length int64 `json:"length"`
}

// End is the offset just past the range.
func (r Range) End() int64 { return r.Offset + r.Length }

// Reusable is a data piece, or a whole leaf page, that a later image can take over in the same place.
type Reusable struct {
	Range
	Ref  piece.Ref `json:"ref"`
	Leaf bool      `json:"leaf,omitempty"`
}

// pagesAtOnce is how many pages Unchanged waits for together.
const pagesAtOnce = 32

// Unchanged visits, in order, the largest pieces and leaves of the disk for which changed is false. It fetches only the leaves that have changed.
func (x *Index) Unchanged(ctx context.Context, changed func(Range) (bool, error), visit func(Reusable) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	load := func(parent *page, i int) (*page, error) {
		p, err := x.load(ctx, piece.Need{Urgency: piece.Soon}, parent, i, false)
		if err != nil {
			fail(err) // the other pages need not wait out their own timeout
		}
		return p, err
	}
	var search func(p *page, base int64) error
	search = func(p *page, base int64) error {
		rows := p.rows
		if p.parts != nil { // They belong with the disk as it was.
			rows = rows[:p.after(p.span)]
		}
		kept, below := make([]bool, len(rows)), make([]*page, len(rows))
		var loads errgroup.Group
		loads.SetLimit(pagesAtOnce)
		for i, r := range rows {
			isChanged, err := changed(Range{base + r.start, r.length})
			if err != nil {
				return errors.Join(err, loads.Wait())
			}
			// Beside parts, the disk's root can be a leaf. It is built anew, so that an unchanged disk has the digest that it has alone.
			kept[i] = !isChanged && (p.level == 0 || p.level == 1 && r.length < x.Size())
			if !kept[i] && p.level > 0 {
				loads.Go(func() (err error) {
					below[i], err = child(p, i, load)
					return err
				})
			}
		}
		if err := loads.Wait(); err != nil {
			return err
		}
		for i, r := range rows {
			if kept[i] {
				if err := visit(Reusable{Range{base + r.start, r.length}, r.ref, p.level == 1}); err != nil {
					return err
				}
			} else if below[i] != nil {
				if err := search(below[i], base+r.start); err != nil {
					return err
				}
			}
		}
		return nil
	}
	return search(&x.top, 0)
}

// Reuse has the builder put pieces and leaves of an earlier image, which must be in order, between the entries that it is given.
func (b *Builder) Reuse(kept []Reusable) { b.reused = kept }

// addReused adds those that start before off.
func (b *Builder) addReused(off int64) error {
	for len(b.reused) > 0 && b.reused[0].Offset < off {
		next := b.reused[0]
		b.reused = b.reused[1:]
		if err := b.add(next); err != nil {
			return err
		}
	}
	return nil
}

func (b *Builder) add(p Reusable) error {
	level, longest := 0, int64(piece.MaxPlain)
	if p.Leaf {
		level, longest = 1, MaxSize
	}
	if p.Offset < b.end || p.Offset > MaxSize || p.Offset%piece.BlockSize != 0 || b.end%piece.BlockSize != 0 ||
		p.Length <= 0 || p.Length > longest || p.Ref.Size > piece.MaxStored {
		return fmt.Errorf("index: a piece of %d bytes at %d cannot follow one that ends at %d", p.Length, p.Offset, b.end)
	}
	if p.Leaf {
		if err := b.close(0); err != nil {
			return err
		}
	}
	b.end = p.End()
	return b.push(level, row{start: p.Offset, length: p.Length, ref: p.Ref})
}
