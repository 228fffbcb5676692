package catalog

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"swarmboot/internal/platform/statefile"
)

// lostMain reports whether a store has had a main file, and has none. Its farm's spare file is written only after that one.
func (s Saved) lostMain() bool {
	_, farmErr := s.FS.Stat(filepath.Join(s.Dir, farmFile)) // first, since an origin may be writing both
	_, mainErr := s.FS.Stat(filepath.Join(s.Dir, mainFile))
	return farmErr == nil && errors.Is(mainErr, fs.ErrNotExist)
}

// checkIntact fails from a file's damage or loss until the operator accepts that.
func (r *Replica) checkIntact(file string) error {
	path := filepath.Join(r.Dir, file)
	if file == mainFile && r.lost.Load() {
		return fmt.Errorf("%s is missing, and the disk has yet to take a new one", path)
	}
	return statefile.CheckIntact(r.FS, path)
}

// markLoss precedes a write of the main file, which would hide that it was lost. The caller holds savingMain.
func (r *Replica) markLoss() error {
	if !r.lost.Load() {
		return nil
	}
	err := statefile.MarkLost(r.FS, filepath.Join(r.Dir, mainFile))
	r.lost.Store(err != nil)
	return err
}

// CheckWhole fails if this origin has set its main file aside, and so may have lost tags.
func (r *Replica) CheckWhole() error {
	if err := r.checkIntact(mainFile); err != nil {
		return fmt.Errorf("tags may have been lost, so set again any that `swarmboot tags` lacks: %w", err)
	}
	return nil
}

// checkTagsKnown fails if no origin of a meeting is sure to have every tag. Only a tag's move is safe then.
func (r *Replica) checkTagsKnown(m meeting) error {
	if m.sound {
		return nil
	}
	return r.CheckWhole()
}
