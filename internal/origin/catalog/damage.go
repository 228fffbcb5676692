package catalog

import (
	"fmt"
	"path/filepath"

	"swarmboot/internal/platform/statefile"
)

// CheckWhole fails if this origin has set its main file aside, and so may have lost tags.
func (r *Replica) CheckWhole() error {
	if err := statefile.CheckIntact(r.FS, filepath.Join(r.Dir, mainFile)); err != nil {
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
