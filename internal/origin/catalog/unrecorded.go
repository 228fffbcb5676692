package catalog

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/statefile"
)

// Unrecorded lists the live images whose records this origin's store lacks, each meaning of a disputed name included.
// It may still have their pieces.
func (r *Replica) Unrecorded() (records []store.Record) {
	for _, image := range r.Listings() {
		if !image.Held {
			records = append(records, image.Record)
		}
	}
	return records
}

// Check reads the files that only an origin or a backup can replace, and lists the live images as Unheld would in an empty store.
func (s Saved) Check() (records []store.Record, doubtful []string, _ error) {
	_, hostsErr := statefile.Read[map[string]Host](s.FS, filepath.Join(s.Dir, hostsFile), fileVersion)
	if errors.Is(hostsErr, fs.ErrNotExist) {
		hostsErr = nil
	}
	r, err := s.read()
	if err != nil {
		return nil, nil, errors.Join(err, hostsErr)
	}
	records, doubtful = r.Unheld()
	return records, doubtful, hostsErr
}

// Unclaimed returns those of some removed names that no host can have attached, or that all have released.
// It needs no digest. The answer is final only for names that were removed before the last Collectable began.
func (r *Replica) Unclaimed(names []string) []string {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return slices.DeleteFunc(names, func(name string) bool { return len(r.spares(store.Record{Name: name})) > 0 })
}
