package store

import (
	"context"
	"errors"
	"io/fs"
)

// Drop deletes a record that the farm has not taken. Its pieces stay until a collection finds no use for them.
func (s *Store) Drop(ctx context.Context, name string) error {
	release, err := s.lock(ctx, &s.content, shared)
	if err != nil {
		return err
	}
	defer release()
	defer s.noteChange(name)
	if err := s.fs.Remove(s.recordPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.fs.SyncDir(s.path(imagesDir))
}
