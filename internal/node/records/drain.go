package records

import (
	"errors"
	"io/fs"
	"path/filepath"

	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
)

const drainFile = "drained.json"

// Drained reports whether the host of a data folder is drained. Only a drain creates the file, so an unreadable one counts as drained.
func Drained(disk vfs.FS, data string) bool {
	drained, err := statefile.Read[bool](disk, filepath.Join(data, drainFile), version)
	return drained || err != nil && !errors.Is(err, fs.ErrNotExist)
}

// SetDrained durably records whether the host is drained.
func SetDrained(disk vfs.FS, data string, drained bool) error {
	return statefile.Write(disk, filepath.Join(data, drainFile), version, drained)
}
