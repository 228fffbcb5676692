package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
)

// walk calls visit for each page and piece of an image. If a page cannot be read, readable
// is false and what it covers is left out. size may be index.AnySize.
func (s *Store) walk(ctx context.Context, digest piece.Name, size int64, visit func(ref piece.Ref, readable bool)) error {
	var page lastPage
	return index.New(&page, digest, size).Walk(ctx, piece.Bulk,
		func(ref piece.Ref, _, _ int64) error {
			var err error
			page, err = s.readFrom(s.table.Load(), ref.Name, page) // the index is done with the last one
			if err != nil {
				page, err = s.Read(ref.Name) // which looks for new packs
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

// Missing lists an image's pages and pieces that are absent or known to be damaged, as far as
// the pages present tell. If there are none, the image is whole. It reads only the pages.
func (s *Store) Missing(ctx context.Context, r Record) ([]piece.Ref, error) {
	t, err := s.refresh()
	if err != nil {
		return nil, err
	}
	// A lookup mostly waits for memory, so batches of them run at once. Each batch keeps what it finds missing.
	const batchRefs = 4096
	var looking errgroup.Group
	looking.SetLimit(runtime.GOMAXPROCS(0))
	var unreadable, filling []piece.Ref
	var batches []*[]piece.Ref
	look := func() {
		batch, lacking := filling, new([]piece.Ref)
		batches, filling = append(batches, lacking), make([]piece.Ref, 0, batchRefs)
		looking.Go(func() error {
			for i, lacks := range s.lacks(t, batch) {
				if lacks {
					*lacking = append(*lacking, batch[i])
				}
			}
			return nil
		})
	}
	err = s.walk(ctx, r.Digest, r.Size, func(ref piece.Ref, readable bool) {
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
	_ = looking.Wait() // none fails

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

// Damaged is Missing after reading and checking every piece of the image.
func (s *Store) Damaged(ctx context.Context, r Record) ([]piece.Ref, error) {
	return s.damaged(ctx, r, map[key]struct{}{})
}

// damaged skips the pieces in checked, and adds to it.
func (s *Store) damaged(ctx context.Context, r Record, checked map[key]struct{}) ([]piece.Ref, error) {
	t, err := s.refresh()
	if err != nil {
		return nil, err
	}
	names := make(chan piece.Name, 256)
	var readers sync.WaitGroup
	for range max(4, runtime.GOMAXPROCS(0)) {
		readers.Go(func() {
			buf := make([]byte, piece.MaxStored)
			for name := range names {
				_, _ = s.readFrom(t, name, buf) // marks bad copies, which Missing then ignores
			}
		})
	}
	err = s.walk(ctx, r.Digest, r.Size, func(ref piece.Ref, _ bool) {
		if _, done := checked[keyOf(ref.Name)]; !done {
			checked[keyOf(ref.Name)] = struct{}{}
			names <- ref.Name
		}
	})
	close(names)
	readers.Wait()
	if err != nil {
		return nil, err
	}
	return s.Missing(ctx, r)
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
	checked := map[key]struct{}{}
	images := slices.Clone(c.live)
	for _, digest := range held {
		is := func(r Record) bool { return r.Digest == digest }
		if i := slices.IndexFunc(c.removed, is); i >= 0 {
			images = append(images, c.removed[i])
		} else if !slices.ContainsFunc(images, is) { // copied from another origin after its removal
			images = append(images, Record{Name: digest.String(), Digest: digest, Size: index.AnySize})
		}
	}
	for _, r := range images {
		pieces, err := s.damaged(ctx, r, checked)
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
