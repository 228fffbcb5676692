package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/piece"
	"swarmboot/internal/vfs"
)

// Writer adds pieces to a store. None is visible before Commit. Adding is safe for concurrent use.
// A piece that the store already has is stored again, which is how a damaged one is repaired.
type Writer struct {
	store   *Store
	release func()
	sealing errgroup.Group // full packs being synced

	mu    sync.Mutex
	added map[key]struct{}
	names []string  // of the packs in incomingDir
	open  *openPack // the last of them, or nil
	err   error     // once set, nothing more is added
}

type openPack struct {
	file   vfs.File
	rows   []packRow
	size   int64
	writes sync.WaitGroup // under way
}

var errWriterClosed = errors.New("the store's writer is closed")

func randomName() string { return strings.ToLower(rand.Text()[:16]) }

// NewWriter returns a Writer, which must be committed or aborted.
func (s *Store) NewWriter() (*Writer, error) {
	release, err := s.lock(context.Background(), &s.staging, shared)
	if err != nil {
		return nil, err
	}
	w := &Writer{store: s, release: sync.OnceFunc(release), added: map[key]struct{}{}}
	w.sealing.SetLimit(8)
	return w, nil
}

// A buffer fits any piece, stored or plain.
type buffer [piece.MaxStored + 64]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// Add checks a piece against its name and writes it. It does not keep stored.
func (w *Writer) Add(name piece.Name, stored []byte) error {
	if len(stored) == 0 || len(stored) > piece.MaxStored || piece.Sum(stored) != name {
		return fmt.Errorf("piece %s is %w: its %d bytes do not have that hash", name, ErrDamaged, len(stored))
	}
	buf := buffers.Get().(*buffer)
	defer buffers.Put(buf)
	var hint key
	if plain, err := piece.Decode(buf[:], stored); err == nil { // one in a newer codec can still be served
		hint = hintOf(plain)
	}
	return w.write(name, hint, stored)
}

// AddEncoded is Add for a caller that has itself made stored from plain, and hashed it.
func (w *Writer) AddEncoded(name piece.Name, stored, plain []byte) error {
	return w.write(name, hintOf(plain), stored)
}

func (w *Writer) write(name piece.Name, hint key, stored []byte) error {
	p, offset, full, err := w.reserve(packRow{name: name, hint: hint, size: uint32(len(stored))})
	if p == nil {
		return err
	}
	if _, err = p.file.WriteAt(stored, offset); err != nil {
		w.fail(err)
	}
	p.writes.Done()
	if full {
		w.seal(p)
	}
	return err
}

// reserve finds a place for a piece. It returns no pack for one that was added before.
func (w *Writer) reserve(row packRow) (p *openPack, offset int64, full bool, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, again := w.added[keyOf(row.name)]; again || w.err != nil {
		return nil, 0, false, w.err
	}
	if w.open == nil {
		name := newPackName()
		file, err := w.store.fs.OpenFile(w.store.path(incomingDir, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
		if err != nil {
			w.err = err
			return nil, 0, false, err
		}
		w.open, w.names = &openPack{file: file}, append(w.names, name)
	}
	p, offset = w.open, w.open.size
	row.offset = uint32(offset)
	p.rows, p.size = append(p.rows, row), p.size+int64(row.size)
	p.writes.Add(1)
	w.added[keyOf(row.name)] = struct{}{}
	if full = p.size >= w.store.packBytes || len(p.rows) == maxPackRows; full {
		w.open = nil
	}
	return p, offset, full, nil
}

// fail stops the writer, and returns the error that had already stopped it, if any.
func (w *Writer) fail(err error) (earlier error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if earlier = w.err; earlier == nil {
		w.err = err
	}
	return earlier
}

// seal finishes a pack in the background.
func (w *Writer) seal(p *openPack) {
	w.sealing.Go(func() error {
		p.writes.Wait()
		_, err := p.file.WriteAt(appendPackTable(nil, p.rows), p.size)
		if err = errors.Join(err, p.file.Sync(), p.file.Close()); err != nil {
			w.fail(err)
		}
		return nil
	})
}

// Commit makes the pieces durable and visible. No Add may be under way.
func (w *Writer) Commit() error {
	defer w.Abort()
	if p := w.open; p != nil {
		w.open = nil
		w.seal(p)
	}
	_ = w.sealing.Wait() // errors go to w.err
	if err := w.fail(errWriterClosed); err != nil {
		return err
	}
	s := w.store
	for ; len(w.names) > 0; w.names = w.names[1:] {
		if err := s.fs.Rename(s.path(incomingDir, w.names[0]), s.path(packsDir, w.names[0])); err != nil {
			return err
		}
	}
	if err := s.fs.SyncDir(s.path(packsDir)); err != nil {
		return err
	}
	_, err := s.refresh()
	return err
}

// Abort discards what was not committed. No Add may be under way.
func (w *Writer) Abort() {
	w.fail(errWriterClosed)
	if w.open != nil {
		w.open.file.Close()
	}
	_ = w.sealing.Wait()
	for _, name := range w.names {
		_ = w.store.fs.Remove(w.store.path(incomingDir, name)) // or the next publish or gc will
	}
	w.open, w.names = nil, nil
	w.release()
}
