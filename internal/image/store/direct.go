package store

import (
	"slices"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
)

// Uncached reports whether ReadDirect would read a piece. It never waits, and gives the device no work.
func (s *Store) Uncached(name piece.Name) bool {
	return s.withUncached(name, func(*vfs.Direct, location) bool { return true })
}

// ReadDirect returns, in buf, a piece that the page cache lacks. It waits for the device without holding a thread.
// Like TryRead it checks nothing, and it leaves a pack that is not open, and any fault, to Read.
func (s *Store) ReadDirect(name piece.Name, buf []byte) ([]byte, bool) {
	ok := s.withUncached(name, func(file *vfs.Direct, at location) bool {
		buf = slices.Grow(buf[:0], int(at.size))[:at.size]
		return file.ReadAt(buf, int64(at.offset))
	})
	return buf, ok
}

// withUncached calls use with a piece's first copy that is not known to be bad, if the page cache lacks that. It returns what use does.
func (s *Store) withUncached(name piece.Name, use func(*vfs.Direct, location) bool) bool {
	t := s.table.Load()
	e, found := t.tryFind(keyOf(name))
	return found && t.packs[e.pack].withUncached(e.location, use)
}

func (p *pack) withUncached(at location, use func(*vfs.Direct, location) bool) bool {
	if !p.mu.TryRLock() {
		return false
	}
	defer p.mu.RUnlock()
	return p.direct != nil && p.direct.Uncached(int64(at.offset), int(at.size)) && use(p.direct, at)
}
