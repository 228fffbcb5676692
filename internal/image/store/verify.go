package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
)

// Missing lists an image's pages and pieces that are absent or damaged, as far as the pages present tell.
// It reads only the pages above the leaves, the leaves of sections that are new to the store, and the copies whose last read failed.
func (s *Store) Missing(ctx context.Context, r Record) ([]piece.Ref, error) {
	t, err := s.refresh()
	if err != nil {
		return nil, err
	}
	lacking, err := s.visitUses(ctx, t, r.Digest, r.Size, nil, func(rowSet) {})
	if err != nil {
		return nil, err
	}
	return s.confirmLacking(ctx, distinct(lacking))
}

// MissingPages is Missing for the index alone.
func (s *Store) MissingPages(ctx context.Context, r Record) ([]piece.Ref, error) {
	t, err := s.refresh()
	if err != nil {
		return nil, err
	}
	bad, err := s.badRows(t)
	if err != nil {
		return nil, err
	}
	o, err := s.outline(ctx, r.Digest, r.Size)
	if err != nil {
		return nil, err
	}
	var unknown []index.Branch
	for _, c := range s.sectionsOf(o) {
		if !s.sections.get(c.key).soundIn(t, bad) {
			unknown = append(unknown, c.leaves...)
		}
	}
	_, unreadable, err := s.newSurvey(func([]piece.Ref) ([]piece.Ref, error) { return nil, nil }).addLeaves(ctx, unknown)
	return distinct(append(o.unreadable, unreadable...)), err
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

// distinct leaves the first of each name, in place.
func distinct(refs []piece.Ref) []piece.Ref {
	listed := make(map[piece.Name]bool, len(refs))
	return slices.DeleteFunc(refs, func(ref piece.Ref) bool {
		again := listed[ref.Name]
		listed[ref.Name] = true
		return again
	})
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
	images := slices.Clone(c.live)
	for _, digest := range held {
		is := func(r Record) bool { return r.Digest == digest }
		if i := slices.IndexFunc(c.removed, is); i >= 0 && !slices.Contains(images, c.removed[i]) {
			images = append(images, c.removed[i])
		} else if !slices.ContainsFunc(images, is) { // copied from another origin after its removal
			images = append(images, Record{Name: digest.String(), Digest: digest, Size: index.AnySize})
		}
	}
	damaged, err := s.readAll(ctx, images)
	if err != nil {
		return nil, err
	}
	for _, r := range images {
		pieces, err := damaged(r)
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

// readAll reads some images from the device, and a page or a piece that they share only once. It goes by their pages, and by no section.
// It returns a function that is Damaged for one of them.
func (s *Store) readAll(ctx context.Context, images []Record) (damaged func(Record) ([]piece.Ref, error), _ error) {
	losses := s.losses.Load()
	t, err := s.refresh()
	if err != nil {
		return nil, err
	}
	proof, all := s.proofOf(t), demand{newToo: true}
	defer s.rereader.enrol(proof)()

	var mu sync.Mutex // guards rows
	rows, whole := rowSet{}, true
	listing := s.newSurvey(func(refs []piece.Ref) ([]piece.Ref, error) {
		u := use{rows: rowSet{}}
		err := s.addRefs(t, &u, refs)
		mu.Lock()
		defer mu.Unlock()
		rows.addAll(u.rows)
		return u.lacking[:min(1, len(u.lacking))], err
	})
	for _, r := range images {
		lacking, err := listing.lacking(ctx, r)
		whole = whole && err == nil && len(lacking) == 0
	}
	allSound, readErr := proof.read(ctx, t, rows, all) // the second survey meets any failure, and says whose it is
	if s.proved != nil {
		s.proveWholePacks(ctx, proof, t)
	}
	t, err = s.refresh()
	if err != nil {
		return nil, err
	} else if whole && allSound && readErr == nil && s.losses.Load() == losses {
		return func(Record) ([]piece.Ref, error) { return nil, nil }, nil
	}
	judging := proof.newSurvey(ctx, t, all)
	return func(r Record) ([]piece.Ref, error) { return judging.lacking(ctx, r) }, nil
}
