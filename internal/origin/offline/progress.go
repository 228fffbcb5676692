package offline

import (
	"errors"
	"fmt"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
)

// Progress says of which farm a backup is, and how far that had come. It is zero before the farm's first change.
type Progress struct {
	Farm   catalog.FarmID  `json:"farm,omitempty"`
	Change catalog.Receipt `json:"change,omitzero"` // the last that is known to be committed
}

// ProgressOf reads a backup's folder.
func ProgressOf(dir string) Progress {
	s, _ := copyIn(dir).read() // its check has met the same failure
	change := s.Receipt()
	s.settle()
	if s.members <= 1 { // No other member can outvote it.
		change = s.Receipt()
	}
	return Progress{s.Farm(), change}
}

// CheckFollows fails unless a store comes from the one that was backed up, and has not gone back since. Without a farm, it goes by the
// names of the backup's images, which a store never forgets. The error completes a sentence about the backup.
func CheckFollows(dir string, backup Progress, names []string) error {
	const restore = "to go on from the backup, run `swarmboot restore` on an empty folder"
	s, err := copyIn(dir).read()
	s.settle()
	switch {
	case backup.Farm == "":
		lost, err := firstUnknown(dir, names)
		if lost != "" {
			return fmt.Errorf("with the image %s, which this store does not know: %s, and otherwise name another prefix", lost, restore)
		}
		return err
	case s.Farm() == "" && err != nil:
		return retry.Later(fmt.Errorf("and it is not known whether this store is of the same farm: %w", err))
	case !backup.Farm.Shares(s.Farm()):
		return errors.New("of a farm that this store is not of: " + restore + ", and otherwise name another prefix")
	case s.Lacks(backup.Change):
		return retry.Later(errors.New("with changes that this store lacks: unless its origin is only catching up, " + restore +
			", or give them up with `swarmboot forget --lost-history`"))
	}
	return nil
}

// firstUnknown returns a name that a store neither has nor has removed, if there is one.
func firstUnknown(dir string, names []string) (string, error) {
	st, err := store.Open(vfs.OS, dir)
	if err != nil {
		return "", fmt.Errorf("and the store cannot be compared with it: %w", err)
	}
	defer st.Close()
	for _, name := range names {
		if _, err := st.Image(name); errors.Is(err, store.ErrNotFound) && !errors.Is(err, store.ErrRemoved) {
			return name, nil
		}
	}
	return "", nil
}
