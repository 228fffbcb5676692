package catalog

import (
	"fmt"
	"path/filepath"

	"swarmboot/internal/platform/vfs"
)

// witnessFile is empty, and is in a folder on which a witness has started last.
const witnessFile = "witness"

// NoteWitness records whether a folder is a witness's. A disk that takes no write must not stop a member, so it may fail silently.
func NoteWitness(disk vfs.FS, dir string, witness bool) {
	if path, noted := filepath.Join(dir, witnessFile), IsWitness(disk, dir); witness && !noted {
		_ = vfs.ReplaceFile(disk, path, nil, 0o644)
	} else if noted && !witness {
		_ = disk.Remove(path)
	}
}

// IsWitness reports whether a folder is a witness's.
func IsWitness(disk vfs.FS, dir string) bool {
	_, err := disk.Stat(filepath.Join(dir, witnessFile))
	return err == nil
}

// CheckTakesImages fails for a witness's folder.
func CheckTakesImages(disk vfs.FS, dir string) error {
	if IsWitness(disk, dir) {
		return fmt.Errorf("%s is a witness's folder, and a witness holds no images: publish into an origin's store", dir)
	}
	return nil
}
