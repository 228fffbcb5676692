// Package snapshot lets a test roll a member's folder back unseen, as a snapshot of its device would.
package snapshot

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
)

// Disguise makes a copy of a store pass for the original, by giving it the stamp of a file system that keeps no times of birth.
// It does nothing to a folder that has no stamp.
func Disguise(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if words := strings.Fields(entry.Name()); len(words) == 4 && words[0] == "stamp" && words[2] != "0" {
			err = errors.Join(err, os.Rename(filepath.Join(dir, entry.Name()), filepath.Join(dir, "stamp v1 0 "+words[3])))
		}
	}
	return err
}
