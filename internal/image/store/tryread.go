package store

import (
	"slices"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
)

// TryRead returns a piece's bytes in buf, if that needs no wait for the disk. It does not check
// them: whoever does, and finds them wrong, must call Read, which keeps that copy from being used again.
func (s *Store) TryRead(name piece.Name, buf []byte) ([]byte, bool) {
	t := s.table.Load()
	for _, e := range t.entries.find(keyOf(name)) {
		buf = slices.Grow(buf[:0], int(e.size))[:e.size]
		if _, bad := s.bad.Load(e.location); !bad && t.packs[e.pack].tryRead(buf, int64(e.offset)) {
			return buf, true
		}
	}
	return nil, false
}

func (p *pack) tryRead(buf []byte, offset int64) bool {
	if !p.mu.TryRLock() {
		return false
	}
	defer p.mu.RUnlock()
	if p.file == nil {
		return false
	}
	// Hosts ask for scattered pieces, so what the kernel read ahead would only take the disk's time from them.
	if !p.serving.Load() && !p.serving.Swap(true) {
		vfs.NoReadAhead(p.file)
	}
	return vfs.TryReadCached(p.file, buf, offset)
}
