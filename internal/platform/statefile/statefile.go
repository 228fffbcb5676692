// Package statefile stores one versioned, checksummed JSON value in a file that is replaced whole.
package statefile

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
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
func WriteWithMode(disk vfs.FS, path string, version int, value any, mode fs.FileMode) error {
	data, err := encode(version, value)
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(disk, path, data, mode)
}

func encode(version int, value any) ([]byte, error) {
	body, err := json.Marshal(value)
	return fmt.Appendf(nil, `{"version":%d,"crc32":%d,"body":%s}`+"\n", version, envelope{Version: version, Body: body}.sum(), body), err
}

// WriteBorn is Write for a value that has the birth of its own file, and so shows whether that is a copy.
func WriteBorn(disk vfs.FS, path string, version int, value func(vfs.Birth) any) error {
	return vfs.ReplaceFileWith(disk, path, 0o600, func(w io.Writer) error {
		birth, err := disk.Birth(path + vfs.PartialSuffix)
		if err != nil {
			return err
		}
		data, err := encode(version, value(birth))
		if err == nil {
			_, err = w.Write(data)
		}
		return err
	})
}

// ReadBorn is Read, with the birth of the file that was read. That is 0 if another process has replaced the file meanwhile.
func ReadBorn[T any](disk vfs.FS, path string, versions ...int) (value T, birth vfs.Birth, err error) {
	before, _ := disk.Birth(path) // Read tells of a failure
	value, err = Read[T](disk, path, versions...)
	if err == nil {
		birth, err = disk.Birth(path)
	}
	if birth != before {
		birth = 0
	}
	return value, birth, err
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
