package store

import (
	"errors"
	"io/fs"
)

// Unremove deletes the tombstones of removals that the farm has lost, so that the store can hold what the names now mean.
func (s *Store) Unremove(names ...string) error {
	defer s.noteChange(names...)
	for _, name := range names {
		if err := s.fs.Remove(s.path(removedDir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := s.fs.SyncDir(s.path(removedDir)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
