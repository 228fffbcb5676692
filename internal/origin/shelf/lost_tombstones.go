package shelf

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/statefile"
)

// The tombstones of a log that this member has left are never proposed, since the operator may have given its changes up. Nor are they
// deleted until a majority has confirmed a log without them, since the one that it has taken meanwhile may only be behind.

// doubtFile is in the store while it may have such tombstones beside a log that lacks them. Only its presence counts.
const doubtFile = "tombstones-in-doubt.json"

// RecallLostRemovals takes the store's tombstones at the start.
func (s *Shelf) RecallLostRemovals(tombstones []string, logIsLost bool) {
	if _, err := s.config.FS.Stat(filepath.Join(s.config.Dir, doubtFile)); logIsLost || err == nil {
		s.noteLostRemovals(tombstones)
		s.hasLostTombstones.CompareAndSwap(false, err == nil) // so that a file which has outlived them is deleted too
	}
}

// NoteLostLog takes the catalogue of a log that this member has set aside.
func (s *Shelf) NoteLostLog(lost *catalog.Catalog) {
	s.noteLostRemovals(without(lost.Removed(), s.config.Catalog.Removed()))
}

// noteLostRemovals takes the removals of a log that this member has left. They count only if the farm's log has them too.
func (s *Shelf) noteLostRemovals(names []string) {
	s.doubting.Lock()
	defer s.doubting.Unlock()
	for _, name := range names {
		s.lostRemovals.Store(name, nil)
		s.hasLostTombstones.Store(true)
	}
}

// MarkLostTombstones comes before each save of the log. Beside the farm's log, the next run would take them for removals to propose.
func (s *Shelf) MarkLostTombstones() error {
	if !s.hasLostTombstones.Load() {
		return nil
	}
	s.doubting.Lock()
	defer s.doubting.Unlock()
	if s.doubtIsSaved || !s.hasLostTombstones.Load() {
		return nil
	}
	err := s.config.Member.WithRoom(func() error {
		return statefile.Write(s.config.FS, filepath.Join(s.config.Dir, doubtFile), 1, struct{}{})
	})
	s.doubtIsSaved = err == nil
	return err
}

// dropLostTombstones deletes those that the catalogue lacks. A majority must have just confirmed it.
func (s *Shelf) dropLostTombstones() error {
	s.burying.Lock()
	defer s.burying.Unlock()
	s.doubting.Lock()
	defer s.doubting.Unlock()
	_, unlogged, err := s.compareTombstones()
	if lost := slices.DeleteFunc(unlogged, func(name string) bool { return !s.isLostRemoval(name) }); err == nil && len(lost) > 0 {
		err = s.config.Store.Unremove(lost...)
	}
	if err != nil || !s.hasLostTombstones.Load() {
		return err
	}
	s.doubtIsSaved = false
	if err := s.config.FS.Remove(filepath.Join(s.config.Dir, doubtFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.hasLostTombstones.Store(false)
	return nil
}

// isLostRemoval reports whether a tombstone that the log lacks is from another history, in which the name may have had another image.
func (s *Shelf) isLostRemoval(name string) bool {
	_, lost := s.lostRemovals.Load(name)
	_, conflicting := s.config.Catalog.Strays()
	return lost || slices.ContainsFunc(conflicting, func(r store.Record) bool { return r.Name == name })
}
