package store

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
)

// A use is what an image takes of a store, as far as the pages present tell.
type use struct {
	rows    rowSet      // a copy of each page and piece that is not known to be damaged; the caller may change it
	lacking []piece.Ref // the pages and pieces with no such copy, perhaps repeated
}

// uses works out an image's use of a table's packs. size may be index.AnySize. It reads only the leaves of sections that are new to the store.
func (s *Store) uses(ctx context.Context, t *table, digest piece.Name, size int64) (u use, err error) {
	u.rows = rowSet{}
	u.lacking, err = s.visitUses(ctx, t, digest, size, nil, u.rows.addAll)
	return u, err
}

// A section is some neighbouring leaves of an index. It ends where the leaves' names say so, so that images share
// the sections of their unchanged regions, and the store works out only once which rows a section uses.
type section struct {
	leaves []index.Branch
	key    key  // a hash of them
	small  bool // its image is not worth remembering
}

func (s *Store) sectionsOf(o outline) (sections []section) {
	least := s.limits.leaves
	for _, leaves := range o.leaves {
		small := len(o.leaves) == 1 && len(leaves) < s.limits.leastLeaves
		for len(leaves) > 0 {
			count := min(least, len(leaves))
			for count < min(8*least, len(leaves)) && binary.BigEndian.Uint32(leaves[count-1].Ref.Name[16:])%uint32(least) != 0 {
				count++
			}
			hashed := make([]byte, 0, count*(len(piece.Name{})+8))
			for _, leaf := range leaves[:count] {
				hashed = binary.BigEndian.AppendUint64(append(hashed, leaf.Ref.Name[:]...), uint64(leaf.Length))
			}
			sections, leaves = append(sections, section{leaves[:count], keyOf(sha256.Sum256(hashed)), small}), leaves[count:]
		}
	}
	return sections
}

// visitUses is uses for a caller that needs no union. visit must not change the sets. It leaves out the sections in whole,
// which may be nil, and adds those that lack nothing.
func (s *Store) visitUses(ctx context.Context, t *table, digest piece.Name, size int64, whole map[key]bool, visit func(rowSet)) ([]piece.Ref, error) {
	o, err := s.outline(ctx, digest, size)
	if err != nil {
		return nil, err
	}
	bad, err := s.badRows(t)
	if err != nil {
		return nil, err
	}
	upper := use{rowSet{}, o.unreadable}
	if err := s.addRefs(t, &upper, o.upper); err != nil {
		return nil, err
	}
	visit(upper.rows)

	sections := slices.DeleteFunc(s.sectionsOf(o), func(c section) bool { return whole[c.key] })
	found := make([]use, len(sections))
	var looking errgroup.Group
	looking.SetLimit(lookers())
	for i, c := range sections {
		found[i].rows = s.sections.get(c.key)
		if !found[i].rows.soundIn(t, bad) {
			looking.Go(func() (err error) {
				defer s.sections.takeTurn(c.key)()
				found[i], err = s.sectionUse(ctx, t, c, bad)
				return err
			})
		}
	}
	if err := looking.Wait(); err != nil {
		return nil, err
	}
	for i, u := range found {
		visit(u.rows)
		upper.lacking = append(upper.lacking, u.lacking...)
		if whole != nil && len(u.lacking) == 0 && !sections[i].small {
			whole[sections[i].key] = true
		}
	}
	return upper.lacking, nil
}

// soundIn reports whether a section's rows still stand for it: a table has them all, and none is bad.
func (s rowSet) soundIn(t *table, bad rowSet) bool {
	for pack, rows := range s {
		if t.packs[pack] == nil || bad[pack] != nil && rows.Intersects(bad[pack]) {
			return false
		}
	}
	return len(s) > 0
}

// sectionUse reads a section's file or, failing that, its leaves.
func (s *Store) sectionUse(ctx context.Context, t *table, c section, bad rowSet) (use, error) {
	if rows := s.sections.get(c.key); rows.soundIn(t, bad) { // another image has just had it worked out
		return use{rows: rows}, nil
	} else if !c.small {
		if rows := s.loadSection(t, c.key); rows.soundIn(t, bad) {
			s.sections.put(c.key, rows)
			return use{rows: rows}, nil
		}
	}
	u := use{rows: rowSet{}}
	err := s.readLeaves(ctx, c.leaves, func(leaf piece.Ref, refs []piece.Ref) error {
		if len(refs) == 0 {
			u.lacking = append(u.lacking, leaf)
		}
		return s.addRefs(t, &u, refs)
	})
	if err == nil && len(u.lacking) == 0 && !c.small {
		u.rows.shrink()
		s.sections.put(c.key, u.rows)
		s.saveSection(t, c.key, u.rows)
	}
	return u, err
}

func (s *Store) addRefs(t *table, u *use, refs []piece.Ref) error {
	rows, lacking, err := s.rowsOf(t, len(refs), func(i int) key { return keyOf(refs[i].Name) })
	u.rows.addAll(rows)
	for _, i := range lacking {
		u.lacking = append(u.lacking, refs[i])
	}
	return err
}

// badRows returns the copies that are known to be damaged. It reads a pack's table only when the pack has new damage.
func (s *Store) badRows(t *table) (rowSet, error) {
	bad, unknown := rowSet{}, map[*pack]bool{}
	for copy := range s.bad.Range {
		at := copy.(location)
		if p := t.packs[at.pack]; p == nil {
			continue
		} else if rows, known := p.rowsAt.Load(at); known {
			for _, row := range rows.([]uint32) {
				bad.add(at.pack, row)
			}
		} else {
			unknown[p] = true
		}
	}
	for p := range unknown {
		all, err := s.entriesAt(t, p, nil)
		if err != nil {
			return nil, err
		}
		rows := map[location][]uint32{}
		for copy := range s.bad.Range {
			if at := copy.(location); at.pack == p.number {
				rows[at] = []uint32{}
			}
		}
		for _, e := range all {
			if rows[e.location] != nil {
				rows[e.location] = append(rows[e.location], e.row)
				bad.add(e.pack, e.row)
			}
		}
		for at, rows := range rows {
			p.rowsAt.Store(at, rows)
		}
	}
	return bad, nil
}
