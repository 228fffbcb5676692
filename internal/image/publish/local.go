package publish

import (
	"context"
	"errors"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs"
)

// local is a store on this machine.
type local struct {
	*store.Finder
	store  *store.Store
	writer *store.Writer
}

// ToStore opens the store in a folder as a destination.
func ToStore(ctx context.Context, disk vfs.FS, dir string) (Destination, error) {
	if dir == "" {
		return nil, errors.New("no store was given")
	}
	s, err := store.Open(disk, dir)
	if err != nil {
		return nil, err
	}
	finder, err := s.NewFinder(ctx)
	if err != nil {
		return nil, err
	}
	writer, err := s.NewWriter()
	if err != nil {
		finder.Close()
		return nil, err
	}
	return &local{Finder: finder, store: s, writer: writer}, nil
}

func (l *local) Image(_ context.Context, name string) (store.Record, error) {
	return l.store.Image(name)
}

func (l *local) Get(ctx context.Context, ref piece.Ref, need piece.Need) ([]byte, error) {
	return l.store.Get(ctx, ref, need)
}

// Find always reads, since no second store is known to hold the pieces.
func (l *local) Find(_ store.Proof, contents ...store.Content) []store.Found {
	return l.Finder.Find(store.ReadNow, contents...)
}

func (l *local) Add(name piece.Name, stored []byte, content store.Content) error {
	if !content.IsIn(stored) {
		return store.ErrMiscoded
	}
	return l.writer.AddEncoded(name, stored, content)
}

func (l *local) Finish(ctx context.Context, r store.Record) (store.Record, error) {
	err := l.writer.Commit()
	if err == nil && r.Parent == (piece.Name{}) {
		r.Parent, err = l.store.Closest(ctx, r, nil)
	}
	// Ctrl-C also kills whatever feeds a pipe, which looks like the image's end.
	err = errors.Join(err, ctx.Err())
	if err == nil {
		err = l.store.Bind(r)
	}
	if err != nil {
		return store.Record{}, err
	}
	return l.store.Image(r.Name)
}

func (l *local) Close() {
	l.writer.Abort()
	l.Finder.Close()
	l.store.Close()
}
