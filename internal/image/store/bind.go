package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"swarmboot/internal/platform/vfs"
)

// Bind durably gives an image its name, as the store's newest and with at least r's Seq. It fails with ErrIncomplete, ErrTaken,
// ErrRemoved or, if the name's record is unreadable, ErrDamaged. Binding the same digest again changes nothing.
func (s *Store) Bind(r Record) error {
	others, err := s.Records()
	if err != nil {
		return err
	}
	r.Seq = max(r.Seq, 1)
	for _, other := range others {
		r.Seq = max(r.Seq, other.Seq+1)
	}
	return s.bind(r, s.Image, false)
}

// LockNames is held by a program that checks the catalogue and then calls Bind.
func (s *Store) LockNames(ctx context.Context) (release func(), err error) {
	return s.lock(ctx, &s.naming, exclusive)
}

// ShareNames keeps such programs waiting while the origin decides what a word means.
func (s *Store) ShareNames(ctx context.Context) (release func(), err error) {
	return s.lock(ctx, &s.naming, shared)
}

// Restore is Bind for a record that the origins have agreed on. It replaces a damaged one, and it takes
// a removed one, for the VMs that stand on it.
func (s *Store) Restore(r Record) error { return s.bind(r, s.readRecord, true) }

func (s *Store) bind(r Record, lookUp func(name string) (Record, error), agreed bool) error {
	if err := r.Check(); err != nil {
		return err
	}
	ctx := context.Background()
	release, err := s.lock(ctx, &s.content, shared)
	if err != nil {
		return err
	}
	defer release()
	defer s.noteChange(r.Name)

	boundTo := func() error {
		bound, err := lookUp(r.Name)
		if err == nil && bound.Digest != r.Digest {
			return Taken(bound)
		}
		return err
	}
	var install func(from, to string) error
	switch err := boundTo(); {
	case errors.Is(err, ErrNotFound):
		install = s.fs.Link // of several processes, only one succeeds
	case errors.Is(err, ErrDamaged) && agreed:
		install = s.fs.Rename
	case err != nil:
		return err
	}
	if missing, err := s.Missing(ctx, r); err != nil {
		return err
	} else if len(missing) > 0 {
		return fmt.Errorf("image %s is %w: at least %d pieces are missing", r.Name, ErrIncomplete, len(missing))
	}
	if err := s.SyncPacks(); err != nil {
		return err
	}
	written := false
	if install != nil {
		err := s.writeRecord(r, install)
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		written = err == nil
	}
	err = s.fs.SyncDir(s.path(imagesDir))
	if err != nil && written && r.Commit && !agreed {
		return fmt.Errorf("%w; %w", err, s.withdraw(r.Name))
	} else if err != nil {
		return err
	}
	return boundTo()
}

// SyncPacks comes before a name relies on pieces that were found in the store. Whoever added their packs may not have synced the folder yet.
func (s *Store) SyncPacks() error { return s.fs.SyncDir(s.path(packsDir)) }

// withdraw deletes the record of a commit that has failed, since it would share a guest's writes. It says what is left.
func (s *Store) withdraw(name string) error {
	if err := s.fs.Remove(s.recordPath(name)); err != nil {
		return fmt.Errorf("others may be able to attach %s, until `swarmboot rm` withdraws it: %w", name, err)
	}
	_ = s.fs.SyncDir(s.path(imagesDir)) // it has just failed
	return fmt.Errorf("%s is withdrawn, unless a running origin has just taken it in, which `swarmboot images` shows", name)
}

// Taken is the error for giving other bytes a record's name.
func Taken(bound Record) error {
	return fmt.Errorf("%s %w (its digest is %s)", bound.Name, ErrTaken, bound.Digest)
}

func (s *Store) writeRecord(r Record, install func(from, to string) error) error {
	data, err := marshalRecord(r)
	if err != nil {
		return err
	}
	release, err := s.lock(context.Background(), &s.staging, shared)
	if err != nil {
		return err
	}
	defer release()
	staged := s.path(incomingDir, randomName()+recordSuffix)
	if err := vfs.ReplaceFile(s.fs, staged, data, 0o666); err != nil {
		return err
	}
	err = install(staged, s.recordPath(r.Name))
	_ = s.fs.Remove(staged) // or the next publish or gc will
	return err
}
