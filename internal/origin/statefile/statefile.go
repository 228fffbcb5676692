// Package statefile stores one versioned, checksummed JSON value in a file that is replaced whole.
package statefile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"swarmboot/internal/piece"
	"swarmboot/internal/vfs"
)

// DamagedSuffix ends the name under which Read sets a damaged file aside.
const DamagedSuffix = ".damaged"

type envelope struct {
	Version int             `json:"version"`
	State   json.RawMessage `json:"state"`
	SHA256  piece.Name      `json:"sha256"`
}

func (e envelope) sum() piece.Name { return piece.Sum(fmt.Appendf(nil, "%d %s", e.Version, e.State)) }

// Read returns a file's value, or the zero value if the file is absent or damaged:
// damage must not keep an origin from serving.
func Read[T any](disk vfs.FS, path string, version int, log *slog.Logger) (state T, err error) {
	data, err := vfs.ReadFile(disk, path)
	if errors.Is(err, fs.ErrNotExist) {
		return state, nil
	} else if err != nil {
		return state, err
	}
	var stored envelope
	if json.Unmarshal(data, &stored) != nil || stored.sum() != stored.SHA256 {
		log.Warn("setting a damaged file aside", "file", path)
		return state, disk.Rename(path, path+DamagedSuffix)
	}
	if stored.Version != version {
		return state, fmt.Errorf("%s has version %d; this Swarmboot reads version %d", path, stored.Version, version)
	}
	err = json.Unmarshal(stored.State, &state)
	return state, err
}

// Write durably replaces a file's value. Calls for one path must not overlap.
func Write(disk vfs.FS, path string, version int, state any) (err error) {
	stored := envelope{Version: version}
	if stored.State, err = json.Marshal(state); err != nil {
		return err
	}
	stored.SHA256 = stored.sum()
	data, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(disk, path, append(data, '\n'), 0o644)
}
