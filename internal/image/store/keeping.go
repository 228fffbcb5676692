package store

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
)

// A keep file is a series of records, each a letter and a value. See docs/formats/store.md.
const (
	keepSuffix = ".keep1"
	keptPiece  = 'p' // and a key
	keptImage  = 'i' // and a digest
)

// A KeepingFinder is a Lease for a publisher in another process than gc's. It is safe for concurrent use.
//
// It does not pin the store before Hold, so a publisher that is stalled or suspended holds up no collection. Instead it adds each piece
// that it finds to a keep file, which later collections spare, and then checks that no earlier collection has deleted the piece's pack.
// No image depends on the file, since Bind refuses one that lacks a piece.
type KeepingFinder struct {
	store  *Store
	ctx    context.Context
	finder atomic.Pointer[Finder]

	mu       sync.Mutex
	file     vfs.File // nil until there is something to keep
	size     int64
	cleanups []func() // for Close
}

// NewKeepingFinder waits for any deletion to end, and deletes what killed writers left behind.
func (s *Store) NewKeepingFinder(ctx context.Context) (*KeepingFinder, error) {
	finder, err := s.NewFinder(ctx)
	if err != nil {
		return nil, err
	}
	defer finder.Close()
	unstage, err := s.lock(ctx, &s.staging, shared) // or gc would delete the keep file
	if err != nil {
		return nil, err
	}
	f := &KeepingFinder{store: s, ctx: ctx, cleanups: []func(){unstage}}
	f.finder.Store(finder)
	return f, nil
}

// Find is a Finder's. The pieces that are held stay. After a failure it finds nothing, which only costs time.
func (f *KeepingFinder) Find(contents ...Content) []Found {
	for {
		finder, packs := f.finder.Load(), map[uint32]bool{}
		finds := finder.find(contents, false, packs)
		var records []byte
		for _, found := range finds {
			if k := keyOf(found.Ref.Name); found.Held {
				records = append(append(records, keptPiece), k[:]...)
			}
		}
		f.keep(records)
		if current, err := f.confirm(finder, packs); err != nil {
			return make([]Found, len(contents))
		} else if current {
			return finds
		}
	}
}

// confirm reports whether the packs in which a finder has looked outlast every collection that has begun.
// If they do not, it replaces the finder.
func (f *KeepingFinder) confirm(finder *Finder, packs map[uint32]bool) (current bool, _ error) {
	if len(packs) == 0 {
		return true, nil
	}
	if f.store.content.isHeld() {
		unpin, err := f.store.Pin(f.ctx) // waits for that collection
		if err != nil {
			return false, err
		}
		unpin()
	}
	for number := range packs {
		if _, err := f.store.fs.Stat(finder.table.packs[number].path); errors.Is(err, fs.ErrNotExist) {
			t, refreshErr := f.store.refresh()
			if refreshErr != nil || t.packs[number] != nil { // such as a link whose target has gone
				return false, errors.Join(err, refreshErr)
			}
			f.finder.CompareAndSwap(finder, f.store.finderOf(t))
			return false, nil
		}
	}
	return true, nil
}

// Keep makes all that the store has of an image stay.
func (f *KeepingFinder) Keep(digest piece.Name) { f.keep(append([]byte{keptImage}, digest[:]...)) }

// keep needs no sync, since the file counts only while this process holds its lock. It ignores a failure: on a full disk
// gc comes first, and the publish may then have to be repeated.
func (f *KeepingFinder) keep(records []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(records) == 0 || f.file == nil && f.create() != nil {
		return
	}
	if _, err := f.file.WriteAt(records, f.size); err == nil {
		f.size += int64(len(records))
	}
}

// create makes and locks the keep file. The caller holds mu.
func (f *KeepingFinder) create() error {
	path := f.store.path(incomingDir, randomName()+keepSuffix)
	file, err := f.store.fs.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	discard := func() { _, _ = file.Close(), f.store.fs.Remove(path) } // or the next publish or gc will
	unlock, err := f.store.lock(f.ctx, &folderLock{path: path}, exclusive)
	if err != nil {
		discard()
		return err
	}
	f.file, f.cleanups = file, append(f.cleanups, discard, unlock)
	return nil
}

// Hold pins the store until Close.
func (f *KeepingFinder) Hold() error {
	unpin, err := f.store.Pin(f.ctx)
	if err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.cleanups = append(f.cleanups, unpin)
	return nil
}

// Close leaves the pieces to the next collection.
func (f *KeepingFinder) Close() {
	for _, cleanup := range f.cleanups {
		cleanup()
	}
}

// IsKept reports whether a publisher that still runs has called KeepingFinder.Keep for an image.
func (s *Store) IsKept(digest piece.Name) (kept bool, err error) {
	err = s.readKeepFiles(func(key) {}, func(image piece.Name) { kept = kept || image == digest })
	return kept, err
}

// readKeepFiles visits the pieces and the images that publishers in other processes rely on.
func (s *Store) readKeepFiles(visitPiece func(key), visitImage func(piece.Name)) error {
	const pieceBytes, imageBytes = 1 + len(key{}), 1 + len(piece.Name{})
	names, err := s.listOwn(incomingDir, ownKeep())
	for _, name := range names {
		path := s.path(incomingDir, name)
		if lock := (folderLock{path: path}); !lock.isHeld() { // its publisher has been killed
			continue
		}
		rest, err := vfs.ReadFile(s.fs, path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for len(rest) > 0 {
			switch {
			case rest[0] == keptPiece && len(rest) >= pieceBytes:
				visitPiece(key(rest[1:]))
				rest = rest[pieceBytes:]
			case rest[0] == keptImage && len(rest) >= imageBytes:
				visitImage(piece.Name(rest[1:]))
				rest = rest[imageBytes:]
			default: // It is still being written, so its publisher has yet to rely on it.
				rest = nil
			}
		}
	}
	return err
}
