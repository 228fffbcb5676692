package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
)

const (
	// maxOpenPacks is above one because the kernel lets only one thread at a time write to a file.
	maxOpenPacks = 4
	// flushBytes saves system calls. With maxOpenPacks, it took 30% off a publish's system time. See journal/publish.md.
	flushBytes = 1 << 20
	// syncBytes keeps the disk at work while pieces arrive, so that little is left for Commit.
	syncBytes = 8 << 20
)

// Writer adds pieces to a store. Before Commit, only ReadIncoming finds them. Adding is safe for concurrent use.
// A piece that the store already has is stored again, which is how a damaged one is repaired.
type Writer struct {
	store     *Store
	release   func()
	turns     chan struct{}  // one for each pack being appended to
	finishing errgroup.Group // full packs being synced

	usesReserve bool // it is gc's, which may take the last of the room

	tally atomic.Uint64

	mu    sync.Mutex
	added map[key]incoming
	ends  []byte      // see endsDir
	packs []*openPack // all that are in incomingDir
	idle  []*openPack // unfinished, and not being appended to
	err   error       // once set, nothing more is added
}

type openPack struct {
	name    string
	file    vfs.File
	rows    []packRow
	sums    []key          // parallels rows
	syncing errgroup.Group // at most one Sync, which writing does not wait for

	mu      sync.Mutex // held to change the rest, and by ReadIncoming
	flushed int64
	pending []byte // follows the flushed bytes
}

func (p *openPack) size() int64 { return p.flushed + int64(len(p.pending)) }

func (p *openPack) flush() error {
	_, err := p.file.WriteAt(p.pending, p.flushed)
	if err == nil && p.size()/syncBytes > p.flushed/syncBytes {
		err = p.syncing.Wait()
		if err == nil {
			p.syncing.Go(p.file.Sync)
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.flushed, p.pending = p.size(), p.pending[:0]
	return err
}

func (p *openPack) append(data []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pending = append(p.pending, data...)
}

var errWriterClosed = errors.New("the store's writer is closed")

func randomName() string { return strings.ToLower(rand.Text()[:16]) }

// NewWriter returns a Writer, which must be committed or aborted.
func (s *Store) NewWriter() (*Writer, error) {
	release, err := s.lock(context.Background(), &s.staging, shared)
	if err != nil {
		return nil, err
	}
	w := &Writer{store: s, release: sync.OnceFunc(release), added: map[key]incoming{},
		turns: make(chan struct{}, maxOpenPacks)}
	w.finishing.SetLimit(8)
	s.writers.Store(w, nil)
	return w, nil
}

// Add checks a piece against its name and writes it. It does not keep stored.
func (w *Writer) Add(name piece.Name, stored []byte) error {
	if len(stored) == 0 || len(stored) > piece.MaxStored || piece.Sum(stored) != name {
		return fmt.Errorf("piece %s is %w: its %d bytes do not have that hash", name, ErrDamaged, len(stored))
	}
	buf := piece.NewBuffer(piece.BufferSize)
	defer piece.Recycle(buf)
	var content Content
	if plain, err := piece.Decode(buf, stored); err == nil { // one in a newer codec can still be served
		content = Describe(plain)
		w.noteEnds(name, plain)
	}
	return w.AddEncoded(name, stored, content)
}

// AddMade is Add for a caller that has itself encoded and hashed the piece. It fails with ErrMiscoded unless that has the content.
func (w *Writer) AddMade(name piece.Name, stored []byte, content Content) error {
	buf := piece.NewBuffer(piece.BufferSize)
	defer piece.Recycle(buf)
	plain, sound := content.decode(buf, stored)
	if !sound {
		return ErrMiscoded
	}
	w.noteEnds(name, plain)
	return w.AddEncoded(name, stored, content)
}

// AddEncoded is Add for a caller that has itself hashed stored, and seen it decode to this content.
func (w *Writer) AddEncoded(name piece.Name, stored []byte, content Content) error {
	w.tally.Add(content.Tally(name))
	checksum := checksumOf(stored)
	attestation := attestationOf(name, checksum, content)
	w.turns <- struct{}{}
	defer func() { <-w.turns }()
	p, err := w.packFor(name)
	if p == nil {
		return err
	}
	p.rows = append(p.rows, packRow{name: name, hint: content.Hint, attestation: attestation, offset: uint32(p.size()), size: uint32(len(stored))})
	p.sums = append(p.sums, sumOf(keyOf(name), checksum))
	at := incoming{p, p.size(), int64(len(stored))}
	p.append(stored)
	w.mu.Lock()
	w.added[keyOf(name)] = at
	w.mu.Unlock()
	if len(p.pending) >= flushBytes {
		err = p.flush()
		if err != nil {
			_ = w.fail(err)
		}
	}
	if p.size() >= w.store.packBytes || len(p.rows) == maxPackRows {
		w.finishPack(p)
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.idle = append(w.idle, p)
	return err
}

// Tally is the sum of Content.Tally over every call that added a piece.
func (w *Writer) Tally() uint64 { return w.tally.Load() }

// packFor takes an idle pack, or starts one. It returns none for a piece that was added before.
func (w *Writer) packFor(name piece.Name) (*openPack, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, again := w.added[keyOf(name)]; again || w.err != nil {
		return nil, w.err
	}
	w.added[keyOf(name)] = incoming{}
	// An upload must take neither gc's room nor, file by file, what WithRoom frees for removals.
	if !w.usesReserve && (w.store.squeezed.Load() || len(w.idle) == 0 && w.store.full()) {
		w.err = fmt.Errorf("adding pieces to %s: %w", w.store.dir, syscall.ENOSPC)
		return nil, w.err
	}
	if last := len(w.idle) - 1; last >= 0 {
		p := w.idle[last]
		w.idle = w.idle[:last]
		return p, nil
	}
	packName := newPackName()
	file, err := w.store.fs.OpenFile(w.store.path(incomingDir, packName), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		w.err = err
		return nil, err
	}
	p := &openPack{name: packName, file: file}
	w.packs = append(w.packs, p)
	return p, nil
}

// fail stops the writer, and returns the error that had already stopped it, if any.
func (w *Writer) fail(err error) (earlier error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	earlier = w.err
	if earlier == nil {
		w.err = err
	}
	return earlier
}

// finishPack finishes a pack in the background.
func (w *Writer) finishPack(p *openPack) {
	w.finishing.Go(func() error {
		p.append(appendPackTable(nil, p.rows))
		if err := errors.Join(p.flush(), p.syncing.Wait(), p.file.Sync(), p.file.Close()); err != nil {
			_ = w.fail(err)
		}
		return nil
	})
}

// Commit makes the pieces durable and visible. No Add may be under way.
func (w *Writer) Commit() error {
	defer w.Abort()
	for _, p := range w.idle {
		w.finishPack(p)
	}
	w.idle = nil
	_ = w.finishing.Wait() // errors go to w.err
	if err := w.fail(errWriterClosed); err != nil {
		return err
	}
	s := w.store
	packs := w.packs
	var names []string
	for _, p := range packs {
		names = append(names, p.name)
	}
	moved, err := s.install(names)
	w.packs = packs[moved:]
	if err != nil {
		return err
	}
	if err := s.fs.SyncDir(s.path(packsDir)); err != nil {
		return err
	}
	for _, p := range packs {
		s.writeSums(p.name, p.sums)
		if stamp, err := s.stamp(p.name); err == nil {
			s.writeCheckRecord(&pack{name: p.name}, stamp, time.Now())
		}
	}
	s.writeEnds(w.ends)
	_, err = s.refresh()
	return err
}

// Abort discards what was not committed. No Add may be under way.
func (w *Writer) Abort() {
	_ = w.fail(errWriterClosed)
	for _, p := range w.idle {
		_ = p.syncing.Wait()
		p.file.Close()
	}
	_ = w.finishing.Wait()
	for _, p := range w.packs {
		_ = w.store.fs.Remove(w.store.path(incomingDir, p.name)) // or the next publish or gc will
	}
	w.idle, w.packs = nil, nil
	w.store.writers.Delete(w)
	w.release()
}
