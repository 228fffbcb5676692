package origin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"swarmboot/internal/farm"
	"swarmboot/internal/piece"
	"swarmboot/internal/store"
)

// forgetPatience covers a host's write of a removal, and its next pulse.
const forgetPatience = 3 * time.Second

// collect frees the images that every origin has removed and that no host holds or remembers.
func (o *Origin) collect(r *http.Request, c farm.Collection) (none store.Report, err error) {
	ctx := r.Context()
	if !c.DryRun {
		if err := o.leases.Acquire(ctx, maxLeases); err != nil {
			return none, err
		}
		defer o.leases.Release(maxLeases)
	}
	if _, err := o.peers.Compare(ctx); err != nil {
		return none, err
	}
	o.awaitForgetting(ctx)
	o.collecting.Lock()
	defer o.collecting.Unlock()
	all, err := o.allNotes(ctx)
	if err != nil {
		return none, err
	}
	keep := map[piece.Name]bool{}
	for _, notes := range all {
		if notes.Damage != "" { // a hold may have been on that origin alone
			return none, fmt.Errorf("which images are in use is not known: %s", notes.Damage)
		}
		for digest := range notes.Holds {
			keep[digest] = true
		}
		for digest, hosts := range notes.Remembered {
			// A dry run takes it that the hosts that are up will hear of its removals.
			if !c.DryRun || slices.ContainsFunc(hosts, func(host string) bool { return !o.roster.Up(host) }) {
				keep[digest] = true
			}
		}
		for _, image := range notes.Images { // an origin that lists it can still grant a hold
			if !c.DryRun || !slices.Contains(c.Assume, image.Name) {
				keep[image.Digest] = true
			}
		}
	}
	if c.DryRun {
		return o.store.Preview(ctx, slices.Collect(maps.Keys(keep)), c.Assume)
	}
	report, err := o.store.Collect(ctx, slices.Collect(maps.Keys(keep)), false)
	if err != nil {
		return report, err
	}
	o.log.Info("collected", "images", len(report.Images), "freed", report.Freed)
	return report, o.dropProfiles(keep)
}

func (o *Origin) allNotes(ctx context.Context) ([]farm.Notes, error) {
	all, err := o.peers.Fetch(ctx)
	if err != nil {
		return nil, err
	}
	own, err := o.notes()
	return append(all, own), err
}

// awaitForgetting gives the hosts that are up time to confirm the latest removals. It only lets gc free more.
func (o *Origin) awaitForgetting(ctx context.Context) {
	lags := func(notes farm.Notes) bool {
		for digest, hosts := range notes.Remembered {
			if !o.catalog.Load().digests[digest] && slices.ContainsFunc(hosts, o.roster.Up) {
				return true
			}
		}
		return false
	}
	for deadline := time.Now().Add(forgetPatience); time.Now().Before(deadline); time.Sleep(forgetPatience / 20) {
		if all, err := o.allNotes(ctx); err != nil || !slices.ContainsFunc(all, lags) {
			return
		}
	}
}

// dropProfiles drops the boots of images that the store no longer has.
func (o *Origin) dropProfiles(keep map[piece.Name]bool) error {
	folders, err := o.disk.ReadDir(o.profiles)
	if err != nil {
		return err
	}
	for _, folder := range folders {
		var digest piece.Name
		if digest.UnmarshalText([]byte(folder.Name())) != nil || keep[digest] {
			continue
		}
		if _, gone := o.store.ByDigest(digest); errors.Is(gone, store.ErrNotFound) {
			err = errors.Join(err, o.library.Drop(digest))
		}
	}
	return err
}
