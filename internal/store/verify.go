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

	"swarmboot/internal/index"
	"swarmboot/internal/piece"
)

// walk calls visit for each page and piece of an image. If a page cannot be read, readable
// is false and what it covers is left out. size may be index.AnySize.
func (s *Store) walk(ctx context.Context, digest piece.Name, size int64, visit func(ref piece.Ref, readable bool)) error {
	var page lastPage
	return index.New(&page, digest, size).Walk(ctx, piece.Bulk,
		func(ref piece.Ref, _, _ int64) error {
			var err error
			page, err = s.Read(ref.Name)
			if visit(ref, err == nil); err != nil {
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

func (p *lastPage) Get(context.Context, piece.Ref, piece.Urgency) ([]byte, error) { return *p, nil }

// Missing lists an image's pages and pieces that are absent or known to be damaged, as far as
// the pages present tell. If there are none, the image is whole. It reads only the pages.
func (s *Store) Missing(ctx context.Context, r Record) ([]piece.Ref, error) {
	t, err := s.refresh()
	if err != nil {
		return nil, err
	}
	var missing []piece.Ref
	listed := map[piece.Name]bool{}
	err = s.walk(ctx, r.Digest, r.Size, func(ref piece.Ref, readable bool) {
		if (!readable || !s.holds(t, ref.Name)) && !listed[ref.Name] {
			missing, listed[ref.Name] = append(missing, ref), true
		}
	})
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
	// Pieces have no good copy; a Writer supplies one. Repairing a page may show more.
	Pieces []piece.Ref `json:"pieces,omitempty"`
	Reason string      `json:"reason"`
}

// Verify reads every image and lists the damaged ones.
func (s *Store) Verify(ctx context.Context) ([]Damage, error) {
	c, err := s.catalog()
	if err != nil {
		return nil, err
	}
	var found []Damage
	for _, name := range slices.Sorted(maps.Keys(c.unreadable)) {
		found = append(found, Damage{Name: name, Reason: c.unreadable[name].Error()})
	}
	checked := map[key]struct{}{}
	for _, r := range c.live {
		pieces, err := s.damaged(ctx, r, checked)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if err == nil && len(pieces) > 0 {
			err = fmt.Errorf("%d pieces are missing or damaged", len(pieces))
		}
		if _, gone := s.Image(r.Name); err != nil && !errors.Is(gone, ErrRemoved) {
			found = append(found, Damage{Name: r.Name, Record: r, Pieces: pieces, Reason: err.Error()})
		}
	}
	return found, nil
}

// Fetch copies from source whatever Missing lists, until the image is whole. It binds no name.
// What arrived before an error is kept, so that a repeat goes on from there.
func (s *Store) Fetch(ctx context.Context, r Record, source piece.Source) error {
	var before []piece.Ref
	for {
		missing, err := s.Missing(ctx, r)
		if err != nil || len(missing) == 0 {
			return err
		}
		if slices.Equal(missing, before) {
			return fmt.Errorf("image %s is %w: pieces written to %s cannot be read back", r.Name, ErrIncomplete, s.dir)
		}
		before = missing
		w, err := s.NewWriter()
		if err != nil {
			return err
		}
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(32)
		for _, ref := range missing {
			if ctx.Err() != nil {
				break
			}
			group.Go(func() error {
				stored, err := source.Get(ctx, ref, piece.Bulk)
				if err != nil {
					return err
				}
				return w.Add(ref.Name, stored)
			})
		}
		if err := errors.Join(group.Wait(), w.Commit()); err != nil {
			return err
		}
	}
}
