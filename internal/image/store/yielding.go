package store

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
)

const (
	// yieldPeriod is how soon a YieldingFinder notices that a collection is waiting.
	yieldPeriod = 100 * time.Millisecond
	keepSuffix  = ".keep1"
)

// A YieldingFinder is a Lease for a publisher in another process than gc's. It is safe for concurrent use.
//
// It pins the store, which costs nothing. When a collection waits for that pin, it writes the pieces that it relies on to a keep file,
// drops the pin, and answers nothing until it has pinned the store again. The collection spares what is in the keep files of living
// processes. No image depends on that, since Bind refuses one that lacks a piece.
type YieldingFinder struct {
	store *Store
	// Hold ends the yielding. Unless it fails, the store is then pinned until Close.
	Hold func() error

	yielding sync.RWMutex // exclusive while the store is not pinned
	finder   *Finder      // nil if the store could not be pinned again
	cleanups []func()     // for Close

	mu     sync.Mutex
	pieces []key        // that no keep file has yet
	images []piece.Name // likewise
}

// NewYieldingFinder waits for any collection to end, and deletes what killed writers left behind.
func (s *Store) NewYieldingFinder(ctx context.Context) (*YieldingFinder, error) {
	finder, err := s.NewFinder(ctx)
	if err != nil {
		return nil, err
	}
	unstage, err := s.lock(ctx, &s.staging, shared) // or gc would delete the keep files
	if err != nil {
		finder.Close()
		return nil, err
	}
	watching, stop := context.WithCancel(ctx)
	ended := make(chan error, 1)
	f := &YieldingFinder{store: s, finder: finder, cleanups: []func(){unstage}, Hold: sync.OnceValue(func() error { stop(); return <-ended })}
	go func() { ended <- f.watch(ctx, watching) }()
	return f, nil
}

// Find is a Finder's. The pieces that are held stay.
func (f *YieldingFinder) Find(contents ...Content) []Found {
	f.yielding.RLock()
	defer f.yielding.RUnlock()
	if f.finder == nil { // Hold reports why
		return make([]Found, len(contents))
	}
	finds := f.finder.Find(contents...)
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, found := range finds {
		if found.Held {
			f.pieces = append(f.pieces, keyOf(found.Ref.Name))
		}
	}
	return finds
}

// Keep makes all that the store has of an image stay.
func (f *YieldingFinder) Keep(digest piece.Name) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.images = append(f.images, digest)
}

// Close leaves the pieces to the next collection.
func (f *YieldingFinder) Close() {
	if f.Hold() == nil {
		f.finder.Close()
	}
	for _, cleanup := range f.cleanups {
		cleanup()
	}
}

// watch yields to each collection, until watching ends or the store cannot be pinned again.
func (f *YieldingFinder) watch(ctx, watching context.Context) error {
	for retry.Sleep(watching, yieldPeriod) {
		if !f.store.wanted.isHeld() {
			continue
		} else if err := f.yield(ctx); err != nil {
			return err
		}
		retry.Sleep(watching, gapPatience/2) // a collection that waits for something else must not stop the publish
	}
	return nil
}

func (f *YieldingFinder) yield(ctx context.Context) (err error) {
	f.yielding.Lock()
	defer f.yielding.Unlock()
	_ = f.writeKeepFile(ctx) // on a full disk gc comes first, and the publish may then have to be repeated
	f.finder.Close()
	for began := time.Now(); f.store.wanted.isHeld() && time.Since(began) < gapPatience && ctx.Err() == nil; {
		retry.Sleep(ctx, yieldPeriod)
	}
	f.finder, err = f.store.NewFinder(ctx)
	return err
}

// writeKeepFile needs no sync, since the file counts only while this process holds its lock.
func (f *YieldingFinder) writeKeepFile(ctx context.Context) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	var list []byte
	add := func(k key) { list = append(list, k[:]...) }
	for _, k := range f.pieces {
		add(k)
	}
	for _, digest := range f.images { // one whose index is damaged cannot be bound
		_ = f.store.walk(ctx, digest, index.AnySize, func(ref piece.Ref, _ bool) { add(keyOf(ref.Name)) })
	}
	if len(list) == 0 {
		return nil
	}
	path, unlock := f.store.path(incomingDir, randomName()+keepSuffix), func() {}
	f.cleanups = append(f.cleanups, func() { _ = f.store.fs.Remove(path); unlock() }) // or the next publish or gc will
	file, err := f.store.fs.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(list, 0)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	release, err := f.store.lock(ctx, &folderLock{path: path}, exclusive)
	if err == nil {
		unlock, f.pieces, f.images = release, nil, nil
	}
	return err
}

// readKeepFiles visits the pieces that publishers in other processes rely on.
func (s *Store) readKeepFiles(visit func(key)) error {
	names, err := s.listOwn(incomingDir, ownKeep())
	for _, name := range names {
		path := s.path(incomingDir, name)
		if lock := (folderLock{path: path}); !lock.isHeld() { // its publisher has been killed
			continue
		}
		list, err := vfs.ReadFile(s.fs, path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for k := range slices.Chunk(list[:len(list)-len(list)%len(key{})], len(key{})) {
			visit(key(k))
		}
	}
	return err
}
