package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
)

const releasesFile = "released.json"

// releases has, for some removed names, the sorted IDs of the hosts that have released each. A release holds for good, but a host
// repeats it only while an origin that it hears has the image. So each origin remembers those that it may yet need.
// The lists are replaced, never changed in place.
type releases map[string][]string

// mayNeed reports whether a host could have attached an image, and has never released it.
func (all releases) mayNeed(id string, host Host, name string, row Name) bool {
	return host.mayHaveAttached(name, row) && (host.Forked || !listed(all[name], id))
}

// noteReleases remembers what some hosts now say. The caller holds mu for writing.
func (r *Replica) noteReleases(hosts map[string]Host) {
	for id := range hosts {
		for _, name := range r.hosts.rows[id].Released {
			_, known := r.names.rows[name]
			if i, noted := slices.BinarySearch(r.released[name], id); known && !noted {
				r.released[name] = slices.Insert(slices.Clone(r.released[name]), i, id)
				r.releasesUnsaved.Store(true)
			}
		}
	}
}

// forgetReleases drops those of the images that this origin has freed.
func (r *Replica) forgetReleases() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for name := range r.released {
		if _, held := r.held[name]; !held {
			delete(r.released, name)
			r.releasesUnsaved.Store(true)
		}
	}
}

// saveReleases writes the releases, if they have changed. Losing them only makes gc spare more.
func (r *Replica) saveReleases() error {
	r.savingReleases.Lock()
	defer r.savingReleases.Unlock()
	if !r.releasesUnsaved.Swap(false) {
		return nil
	}
	r.mu.RLock()
	now := maps.Clone(r.released)
	r.mu.RUnlock()
	if err := r.write(releasesFile, now); err != nil {
		r.releasesUnsaved.Store(true)
		return fmt.Errorf("saving what hosts have released: %w", err)
	}
	return nil
}

// PrepareToFree tells every origin that some names of a Collectable plan are about to go, and puts what that rests on onto the disks.
// Afterwards hosts may stop saying that they have released them.
func (r *Replica) PrepareToFree(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	freed := Facts{Names: map[string]Name{}}
	r.mu.RLock()
	for _, name := range names {
		if row, known := r.names.rows[name]; known && row.removed() {
			freed.Names[name] = Name{Seq: row.Seq, Freed: true}
		}
	}
	r.mu.RUnlock()
	_ = r.commit(freed) // a full disk must still be freed
	for _, addr := range r.Others() {
		if _, err := r.Sync(ctx, addr); err != nil {
			return err
		}
	}
	_ = r.Shelf.WithRoom(func() error { return errors.Join(r.SaveHosts(), r.saveReleases()) })
	return nil
}
