package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
)

// walk calls visit for each page and piece of an image. If a page cannot be read, readable
// is false and what it covers is left out. size may be index.AnySize.
func (s *Store) walk(ctx context.Context, digest piece.Name, size int64, visit func(ref piece.Ref, readable bool)) error {
	return s.walkPages(ctx, digest, size, func(piece.Ref) bool { return true }, visit)
}

// walkPages is walk that leaves out the pages that enter refuses, and all below them.
func (s *Store) walkPages(ctx context.Context, digest piece.Name, size int64, enter func(page piece.Ref) bool, visit func(ref piece.Ref, readable bool)) error {
	var page lastPage
	return index.New(&page, digest, size).Walk(ctx, piece.Bulk,
		func(ref piece.Ref, _, _ int64) error {
			if !enter(ref) {
				return index.ErrSkipPage
			}
			var err error
			page, err = s.readFrom(s.table.Load(), ref.Name, page) // the index is done with the last one
			if err != nil {
				page, err = s.Read(ref.Name) // which looks for new packs
			}
			if ref.Name == digest { // no page states the root's size
				ref.Size = uint32(len(page))
			}
			visit(ref, err == nil)
			if err != nil {
				return index.ErrSkipPage
			}
			return nil
		},
		func(e index.Entry) error {
			visit(e.Ref, true)
			return nil
		})
}

// lastPage supplies a walk with the page that it has just announced.
type lastPage []byte

func (p *lastPage) Get(context.Context, piece.Ref, piece.Need) ([]byte, error) { return *p, nil }

// Missing lists an image's pages and pieces that are absent or damaged, as far as the pages present tell.
// It reads only the pages, and the copies whose last read failed.
func (s *Store) Missing(ctx context.Context, r Record) ([]piece.Ref, error) {
	t, err := s.refresh()
	if err != nil {
		return nil, err
	}
	return s.lacking(ctx, r, func(refs []piece.Ref) ([]piece.Ref, error) {
		return s.confirmLacking(ctx, chosen(refs, s.lacks(t, refs)))
	})
}

// MissingPages is Missing for the index alone.
func (s *Store) MissingPages(ctx context.Context, r Record) ([]piece.Ref, error) {
	return s.lacking(ctx, r, func([]piece.Ref) ([]piece.Ref, error) { return nil, nil })
}

// confirmLacking returns those of some pieces that have no sound copy now. A failed read may have been a passing one.
func (s *Store) confirmLacking(ctx context.Context, refs []piece.Ref) ([]piece.Ref, error) {
	if len(refs) == 0 {
		return nil, nil
	}
	lacks, err := s.Lacks(ctx, refs)
	return chosen(refs, lacks), err
}

func chosen(refs []piece.Ref, flags []bool) (some []piece.Ref) {
	for i, flag := range flags {
		if flag {
			some = append(some, refs[i])
		}
	}
	return some
}

// lacking lists an image's unreadable pages, and the pages and pieces that sift keeps. It sifts several batches at once.
func (s *Store) lacking(ctx context.Context, r Record, sift func([]piece.Ref) ([]piece.Ref, error)) ([]piece.Ref, error) {
	const batchRefs = 4096
	var looking errgroup.Group
	looking.SetLimit(max(4, runtime.GOMAXPROCS(0)/2)) // leaves cores for guests
	var unreadable, filling []piece.Ref
	var batches []*[]piece.Ref
	look := func() {
		batch := new(filling)
		batches, filling = append(batches, batch), nil
		looking.Go(func() (err error) {
			*batch, err = sift(*batch)
			return err
		})
	}
	err := s.walk(ctx, r.Digest, r.Size, func(ref piece.Ref, readable bool) {
		if !readable {
			unreadable = append(unreadable, ref)
			return
		}
		filling = append(filling, ref)
		if len(filling) == batchRefs {
			look()
		}
	})
	look()
	err = cmp.Or(looking.Wait(), err)

	var missing []piece.Ref
	listed := map[piece.Name]bool{}
	for _, batch := range append(batches, &unreadable) {
		for _, ref := range *batch {
			if !listed[ref.Name] {
				missing, listed[ref.Name] = append(missing, ref), true
			}
		}
	}
	return missing, err
}

// Damage is what is wrong with one image.
type Damage struct {
	Name string `json:"name"`
	// Record is zero if it is unreadable; Restore replaces it.
	Record Record `json:"record,omitzero"`
	// Removed means that only the pieces are needed, for a VM.
	Removed bool `json:"removed,omitempty"`
	// Pieces have no good copy; a Writer supplies one. Repairing a page may show more.
	Pieces []piece.Ref `json:"pieces,omitempty"`
	Reason string      `json:"reason"`
}

// Verify reads every image, removed ones too if their digests are held, and lists the damaged ones.
func (s *Store) Verify(ctx context.Context, held ...piece.Name) ([]Damage, error) {
	c, err := s.readRecords()
	if err != nil {
		return nil, err
	}
	var found []Damage
	for _, name := range slices.Sorted(maps.Keys(c.unreadable)) {
		found = append(found, Damage{Name: name, Reason: c.unreadable[name].Error()})
	}
	proof, err := s.NewProof()
	if err != nil {
		return nil, err
	}
	images := slices.Clone(c.live)
	for _, digest := range held {
		is := func(r Record) bool { return r.Digest == digest }
		if i := slices.IndexFunc(c.removed, is); i >= 0 && !slices.Contains(images, c.removed[i]) {
			images = append(images, c.removed[i])
		} else if !slices.ContainsFunc(images, is) { // copied from another origin after its removal
			images = append(images, Record{Name: digest.String(), Digest: digest, Size: index.AnySize})
		}
	}
	for _, r := range images {
		pieces, err := proof.Damaged(ctx, r)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if err == nil && len(pieces) > 0 {
			err = fmt.Errorf("%d pieces are missing or damaged", len(pieces))
		}
		_, gone := s.Image(r.Name)
		if err != nil && (!errors.Is(gone, ErrRemoved) || slices.Contains(held, r.Digest)) {
			found = append(found, Damage{Name: r.Name, Record: r, Removed: !slices.ContainsFunc(c.live, func(l Record) bool { return l.Name == r.Name }), Pieces: pieces, Reason: err.Error()})
		}
	}
	return found, nil
}
