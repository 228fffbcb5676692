package offline

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/statefile"
)

// The record files that have a store's revocations. See docs/formats/store.md.
const (
	KeysFile      = "keys.json"
	KeysVersion   = 1
	BackupFile    = "backup.json"
	BackupVersion = 1
)

// A BackupRecord marks a backup until an origin first starts on it. It repeats the revocations, since a restored farm has no other
// member to supply what KeysFile has lost.
type BackupRecord struct {
	Taken       time.Time         `json:"taken"`
	Revocations []keys.Revocation `json:"revocations"`
}

// revocations returns those that an origin would start with, and fails if either file is damaged.
func (f Folder) revocations() (all []keys.Revocation, failures error) {
	for file, version := range map[string]int{KeysFile: KeysVersion, BackupFile: BackupVersion} {
		record, err := statefile.Read[BackupRecord](f.FS, filepath.Join(f.Dir, file), version)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			failures = errors.Join(failures, fmt.Errorf("no revocations can be read from %s, which a running origin writes again within a few seconds: %w", file, err))
		}
		all = append(all, lacking(all, record.Revocations)...)
	}
	return all, failures
}

// lacking returns the wanted revocations that are not among some.
func lacking(some, wanted []keys.Revocation) []keys.Revocation {
	return slices.DeleteFunc(slices.Clone(wanted), func(v keys.Revocation) bool {
		return slices.ContainsFunc(some, func(other keys.Revocation) bool { return bytes.Equal(other.Signature, v.Signature) })
	})
}
