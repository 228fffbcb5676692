// Package statefile stores one versioned, checksummed JSON value in a file that is replaced whole.
package statefile

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"slices"
	"syscall"

	"swarmboot/internal/platform/fastjson"
	"swarmboot/internal/platform/vfs"
)

// damagedSuffix ends the name under which ReadOrSetAside keeps a damaged file.
const damagedSuffix = ".damaged"

// ErrDamaged means that a file was read, and is not as it was written.
var ErrDamaged = errors.New("damaged")

// envelope is the form of every such file; see docs/formats/vm.md.
type envelope struct {
	Version int             `json:"version"`
	CRC32   uint32          `json:"crc32"`
	Body    json.RawMessage `json:"body"`
}

// sum covers the version, so that damage to it is not taken for a later release's file.
func (e envelope) sum() uint32 {
	return crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %s", e.Version, e.Body))
}

// Write durably replaces a file's value. Calls for one path must not overlap.
func Write(disk vfs.FS, path string, version int, value any) error {
	return WriteWithMode(disk, path, version, value, 0o600)
}

// WriteWithMode is Write for a file that is not only its owner's.
func WriteWithMode(disk vfs.FS, path string, version int, value any, mode fs.FileMode) (err error) {
	file := envelope{Version: version}
	file.Body, err = json.Marshal(value)
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(disk, path, fmt.Appendf(nil, `{"version":%d,"crc32":%d,"body":%s}`+"\n", version, file.sum(), file.Body), mode)
}

// Read returns a file's value, or the zero value with any error. The file must have one of the versions, the newest last.
func Read[T any](disk vfs.FS, path string, versions ...int) (T, error) {
	var value, zero T
	data, err := vfs.ReadFile(disk, path)
	if errors.Is(err, syscall.EFBIG) {
		return zero, fmt.Errorf("%s is %w: %w", path, ErrDamaged, syscall.EFBIG)
	} else if err != nil {
		return zero, err
	}
	var file envelope
	if fastjson.Unmarshal(data, &file) != nil || file.sum() != file.CRC32 {
		return zero, fmt.Errorf("%s is %w: its checksum does not match", path, ErrDamaged)
	}
	if !slices.Contains(versions, file.Version) {
		return zero, fmt.Errorf("%s has format version %d, and this Swarmboot reads version %d", path, file.Version, versions[len(versions)-1])
	}
	if err := fastjson.Unmarshal(file.Body, &value); err != nil {
		return zero, fmt.Errorf("%s is %w: %w", path, ErrDamaged, err)
	}
	return value, nil
}

// ReadOrSetAside is Read for a daemon that must start anyway: an absent or damaged file is the zero value.
func ReadOrSetAside[T any](disk vfs.FS, path string, version int, log *slog.Logger) (T, error) {
	value, err := Read[T](disk, path, version)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return value, nil
	case errors.Is(err, ErrDamaged):
		log.Warn("setting a damaged file aside", "file", path)
		return value, disk.Rename(path, path+damagedSuffix)
	}
	return value, err
}

// CheckIntact fails from when a file is set aside until the operator accepts the loss.
func CheckIntact(disk vfs.FS, path string) error {
	if _, err := disk.Stat(path + damagedSuffix); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return fmt.Errorf("%s was damaged: once every host with a VM, and every origin, has been up since, delete %s",
		path, path+damagedSuffix)
}
