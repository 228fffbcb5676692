package catalog

import (
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
)

// Needed lists the images that a VM may stand on, and that gc therefore spares, as saved in a store's folder. One that a gc
// has freed counts only for a known VM, since no other store need have it. records are the store's. Its origin may be running.
func Needed(disk vfs.FS, dir string, records []store.Record) (digests []piece.Name, err error) {
	hosts, err := statefile.Read[map[string]Host](disk, filepath.Join(dir, hostsFile), fileVersion)
	if errors.Is(err, fs.ErrNotExist) {
		holds, err := statefile.Read[map[piece.Name][]string](disk, filepath.Join(dir, firstHolds), fileVersion)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
		return slices.SortedFunc(maps.Keys(holds), compareDigests), err
	}
	// Without these files every name seems old and unreleased, so that every host may have attached it.
	main, _ := statefile.Read[Facts](disk, filepath.Join(dir, mainFile), fileVersion)
	released, _ := statefile.Read[releases](disk, filepath.Join(dir, releasesFile), fileVersion)
	for _, host := range hosts {
		digests = append(digests, host.Uses...)
	}
	for _, record := range records {
		row := main.Names[record.Name]
		for id, host := range hosts {
			if !row.Freed && released.mayNeed(id, host, record.Name, row) {
				digests = append(digests, record.Digest)
				break
			}
		}
	}
	slices.SortFunc(digests, compareDigests)
	return slices.Compact(digests), err
}
