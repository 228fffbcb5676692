package store

import (
	"slices"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
)

// maxTrying bounds the threads that a hung disk can hold. Even a read that is not to wait may start read-ahead, which does.
const maxTrying = 128

// TryRead returns a piece's bytes in buf, if that needs no wait for the disk. It does not check
// them: whoever does, and finds them wrong, must call Read, which keeps that copy from being used again.
func (s *Store) TryRead(name piece.Name, buf []byte) ([]byte, bool) {
	defer s.trying.Add(-1)
	if s.trying.Add(1) > maxTrying {
		return nil, false
	}
	t := s.table.Load()
	if e, found := t.tryFind(keyOf(name)); found {
		buf = slices.Grow(buf[:0], int(e.size))[:e.size]
		if t.packs[e.pack].tryRead(buf, int64(e.offset)) {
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
	return p.file.TryReadAt(buf, offset)
}
