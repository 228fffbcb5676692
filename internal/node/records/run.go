package records

import (
	"errors"
	"io/fs"
	"path/filepath"

	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
)

const runFile = "run.json"

// SharedMemory is the folder in which nodes have their seals.
const SharedMemory = "/dev/shm"

// Run is what a node's next run needs to find out how this one ended.
type Run struct {
	Boot string `json:"boot"` // the kernel's boot ID, if it could be read
	Seal string `json:"seal"` // a random text, which names the run's seal
}

// SealPath is where the run has its seal, in a folder such as SharedMemory.
func (r Run) SealPath(folder string) string { return filepath.Join(folder, "swarmboot-"+r.Seal) }

// LastRun returns what SetRun recorded, or the zero value if the record is missing or damaged.
func LastRun(disk vfs.FS, data string) Run {
	run, _ := statefile.Read[Run](disk, filepath.Join(data, runFile), version)
	return run
}

// SetRun durably records the present run.
func SetRun(disk vfs.FS, data string, run Run) error {
	return statefile.Write(disk, filepath.Join(data, runFile), version, run)
}

// DropRun removes a record that could not be replaced, so that the next run does not take it for this one's.
func DropRun(disk vfs.FS, data string) error {
	err := disk.Remove(filepath.Join(data, runFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
