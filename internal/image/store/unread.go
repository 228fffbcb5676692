package store

import "swarmboot/internal/image/piece"

// Unread names the pieces that the Proof's dealt readings still wait for.
func (p *Proof) Unread() (names []piece.Name) {
	s, left := p.store, rowSet{}
	s.rereader.change(func() {
		for _, n := range s.rereader.needs {
			if n.proof == p && n.dealt {
				left.addAll(n.left)
			}
		}
	})
	t := s.recent()
	for number, rows := range left.packs() {
		if t.packs[number] == nil {
			continue
		}
		table, _, _ := readPackTable(s.fs, t.packs[number].path) // the origin reads what it cannot name
		for _, row := range table {
			if rows.Contains(row.number) {
				names = append(names, row.name)
			}
		}
	}
	return names
}
