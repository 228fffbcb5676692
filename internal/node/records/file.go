// Package records keeps what a node must remember over a restart.
package records

import (
	"encoding/json"
	"fmt"
	"hash/crc32"

	"swarmboot/internal/vfs"
)

const version = 1

// envelope is the form of every record file; see docs/formats/vm.md.
type envelope struct {
	Version int             `json:"version"`
	CRC32   uint32          `json:"crc32"` // of Body's exact bytes
	Body    json.RawMessage `json:"body"`
}

// Save durably replaces a record file.
func Save(disk vfs.FS, path string, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	data, err := json.Marshal(envelope{Version: version, CRC32: crc32.ChecksumIEEE(body), Body: body})
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(disk, path, append(data, '\n'), 0o600)
}

// Load reads a record file. It returns the zero value with any error.
func Load[T any](disk vfs.FS, path string) (T, error) {
	var value, zero T
	data, err := vfs.ReadFile(disk, path)
	if err != nil {
		return zero, err
	}
	var file envelope
	if err := json.Unmarshal(data, &file); err != nil {
		return zero, fmt.Errorf("%s is damaged: %w", path, err)
	}
	if file.Version != version {
		return zero, fmt.Errorf("%s has format version %d, and this Swarmboot reads version %d", path, file.Version, version)
	}
	if crc32.ChecksumIEEE(file.Body) != file.CRC32 {
		return zero, fmt.Errorf("%s is damaged: its checksum does not match", path)
	}
	if err := json.Unmarshal(file.Body, &value); err != nil {
		return zero, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return value, nil
}
