package store

import (
	"bytes"
	"os"

	"swarmboot/internal/image/piece"
)

// incoming is where a Writer has put a piece. It is zero while the piece is still being added.
type incoming struct {
	pack         *openPack
	offset, size int64
}

// ReadIncoming returns a verified piece that one of this process's writers holds, and has not committed.
// Hosts can so fetch a release while it is uploaded. A piece that is being committed is found by Read instead.
func (s *Store) ReadIncoming(name piece.Name) ([]byte, bool) {
	for writer := range s.writers.Range {
		if stored := writer.(*Writer).read(name); stored != nil && piece.Sum(stored) == name {
			return stored, true
		}
	}
	return nil, false
}

// HasIncoming reports whether ReadIncoming has a piece to read.
func (s *Store) HasIncoming(name piece.Name) bool {
	for writer := range s.writers.Range {
		if writer.(*Writer).placeOf(name).pack != nil {
			return true
		}
	}
	return false
}

func (w *Writer) placeOf(name piece.Name) incoming {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.added[keyOf(name)]
}

// read returns unchecked bytes, or nil.
func (w *Writer) read(name piece.Name) []byte {
	at := w.placeOf(name)
	if at.pack == nil {
		return nil
	}
	if stored := at.unflushed(); stored != nil {
		return stored
	}
	// The pack's own file is only for writing, and is closed when the pack is full.
	file, err := w.store.fs.OpenFile(w.store.path(incomingDir, at.pack.name), os.O_RDONLY, 0)
	if err != nil {
		return nil
	}
	defer file.Close()
	stored := make([]byte, at.size)
	n, _ := file.ReadAt(stored, at.offset) // the caller checks the bytes
	return stored[:n]
}

func (at incoming) unflushed() []byte {
	p := at.pack
	p.mu.Lock()
	defer p.mu.Unlock()
	if at.offset < p.flushed {
		return nil
	}
	return bytes.Clone(p.pending[at.offset-p.flushed:][:at.size])
}
