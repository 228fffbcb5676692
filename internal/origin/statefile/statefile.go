// Package statefile stores one versioned JSON value in a file that is replaced whole.
package statefile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"swarmboot/internal/vfs"
)

type envelope[T any] struct {
	Version int `json:"version"`
	State   T   `json:"state"`
}

// Read returns a file's value, or the zero value if there is no file.
func Read[T any](disk vfs.FS, path string, version int) (state T, err error) {
	data, err := vfs.ReadFile(disk, path)
	if errors.Is(err, fs.ErrNotExist) {
		return state, nil
	} else if err != nil {
		return state, err
	}
	var stored envelope[T]
	err = json.Unmarshal(data, &stored)
	if stored.Version > version {
		return state, fmt.Errorf("%s has version %d; this Swarmboot reads version %d", path, stored.Version, version)
	}
	if err != nil || stored.Version != version {
		return state, fmt.Errorf("%s is damaged; delete it, and the origin learns again from the hosts and origins that are up", path)
	}
	return stored.State, nil
}

// Write durably replaces a file's value. Calls for one path must not overlap.
func Write[T any](disk vfs.FS, path string, version int, state T) error {
	data, err := json.Marshal(envelope[T]{version, state})
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(disk, path, append(data, '\n'), 0o644)
}
