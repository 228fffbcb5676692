package records

import (
	"errors"
	"io/fs"
	"path/filepath"

	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
)

const drainFile = "drained.json"

// Drained reports whether the host of a data folder is drained. Only a drain makes the file, so in doubt it is.
func Drained(disk vfs.FS, data string) bool {
	drained, err := statefile.Read[bool](disk, filepath.Join(data, drainFile), version)
	return drained || err != nil && !errors.Is(err, fs.ErrNotExist)
}

// SetDrained is durable.
func SetDrained(disk vfs.FS, data string, drained bool) error {
	return statefile.Write(disk, filepath.Join(data, drainFile), version, drained)
}
