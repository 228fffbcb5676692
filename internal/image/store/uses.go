package store

import (
	"context"

	"swarmboot/internal/image/piece"
)

// A use is what an image takes of a store, as far as the pages present tell.
type use struct {
	rows    rowSet      // a copy of each page and piece that is not known to be damaged; the caller may change it
	lacking []piece.Ref // the pages and pieces with no such copy, perhaps repeated
}

// uses works out an image's use of a table's packs. size may be index.AnySize.
func (s *Store) uses(ctx context.Context, t *table, digest piece.Name, size int64) (u use, _ error) {
	var refs []piece.Ref
	err := s.walk(ctx, digest, size, func(ref piece.Ref, readable bool) {
		if readable {
			refs = append(refs, ref)
		} else {
			u.lacking = append(u.lacking, ref)
		}
	})
	if err != nil {
		return u, err
	}
	var lacking []int
	u.rows, lacking, err = s.rowsOf(t, len(refs), func(i int) key { return keyOf(refs[i].Name) })
	for _, i := range lacking {
		u.lacking = append(u.lacking, refs[i])
	}
	return u, err
}
