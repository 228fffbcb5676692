package store

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
)

// Usage is the room that an image's pieces and index pages take, each counted once.
type Usage struct {
	Stored   int64 `json:"stored"`
	Unshared int64 `json:"unshared"` // of Stored, the bytes that no other image uses
}

// Usage reads an image's index, and the sections of the others. It fails with ErrIncomplete if the image lacks an index page.
// What a missing page of another image covers counts as unshared.
func (s *Store) Usage(ctx context.Context, image Record, others []Record) (usage Usage, _ error) {
	t, err := s.refresh()
	if err != nil {
		return usage, err
	}
	var mu sync.Mutex // guards own
	var own entries
	_, unreadable, err := s.newSurvey(func(refs []piece.Ref) ([]piece.Ref, error) {
		mu.Lock()
		defer mu.Unlock()
		for _, ref := range refs {
			own = append(own, entry{key: keyOf(ref.Name), location: location{size: ref.Size}})
		}
		return nil, nil
	}).add(ctx, image.Digest, image.Size)
	if err != nil {
		return usage, err
	} else if len(unreadable) > 0 {
		return usage, fmt.Errorf("the index of %s is %w", image.Name, ErrIncomplete)
	}
	own = slices.CompactFunc(own.sorted(), func(a, b entry) bool { return a.key == b.key })

	shared, absent, marked := rowSet{}, map[key]bool{}, map[key]bool{}
	for _, other := range others {
		lacking, err := s.visitUses(ctx, t, other.Digest, index.AnySize, marked, shared.addAll)
		if err != nil {
			return usage, err
		}
		for _, ref := range lacking {
			absent[keyOf(ref.Name)] = true
		}
	}
	err = t.lookUp(len(own), func(i int) key { return own[i].key }, func(i int, copies entries) {
		usage.Stored += int64(own[i].size)
		if !absent[own[i].key] && !slices.ContainsFunc(copies, func(e entry) bool { return shared.has(e.pack, e.row) }) {
			usage.Unshared += int64(own[i].size)
		}
	})
	return usage, err
}
