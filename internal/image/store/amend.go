package store

import "context"

// MarkFinished replaces the record of a commit that has succeeded with one that says so.
func (s *Store) MarkFinished(ctx context.Context, name string) error {
	release, err := s.lock(ctx, &s.content, shared) // or it could bring back a record that gc deletes
	if err != nil {
		return err
	}
	defer release()
	r, err := s.readRecord(name)
	if err != nil {
		return err
	}
	r.Unfinished = false
	if err := s.writeRecord(r, s.fs.Rename); err != nil {
		return err
	}
	return s.fs.SyncDir(s.path(imagesDir))
}
