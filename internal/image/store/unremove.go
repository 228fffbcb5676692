package store

// Unremove deletes the tombstone of a removal that the farm has lost, so that the store can hold what the name now means.
func (s *Store) Unremove(name string) error {
	if err := s.fs.Remove(s.path(removedDir, name)); err != nil {
		return err
	}
	return s.fs.SyncDir(s.path(removedDir))
}
