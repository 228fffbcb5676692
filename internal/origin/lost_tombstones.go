package origin

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/statefile"
)

// The tombstones of a log that this member has left are never proposed, since the operator may have given its changes up. Nor are they
// deleted until a majority has confirmed a log without them, since the one that it has taken meanwhile may only be behind.

// doubtFile is in the store while it may have such tombstones beside a log that lacks them. Only its presence counts.
const doubtFile = "tombstones-in-doubt.json"

// recallLostRemovals takes the store's tombstones at the start.
func (o *Origin) recallLostRemovals(tombstones []string, logIsLost bool) {
	if _, err := o.disk.Stat(filepath.Join(o.dir, doubtFile)); logIsLost || err == nil {
		o.noteLostRemovals(tombstones)
		o.farm.hasLostTombstones.CompareAndSwap(false, err == nil) // so that a file which has outlived them is deleted too
	}
}

// noteLostRemovals takes the removals of a log that this member has left. They count only if the farm's log has them too.
func (o *Origin) noteLostRemovals(names []string) {
	o.farm.doubting.Lock()
	defer o.farm.doubting.Unlock()
	for _, name := range names {
		o.farm.lostRemovals.Store(name, nil)
		o.farm.hasLostTombstones.Store(true)
	}
}

// markLostTombstones comes before each save of the log. Beside the farm's log, the next run would take them for removals to propose.
func (o *Origin) markLostTombstones() error {
	if !o.farm.hasLostTombstones.Load() {
		return nil
	}
	o.farm.doubting.Lock()
	defer o.farm.doubting.Unlock()
	if o.farm.doubtIsSaved || !o.farm.hasLostTombstones.Load() {
		return nil
	}
	err := o.withRoom(func() error { return statefile.Write(o.disk, filepath.Join(o.dir, doubtFile), 1, struct{}{}) })
	o.farm.doubtIsSaved = err == nil
	return err
}

// dropLostTombstones deletes those that the catalogue lacks. A majority must have just confirmed it.
func (o *Origin) dropLostTombstones() error {
	o.burying.Lock()
	defer o.burying.Unlock()
	o.farm.doubting.Lock()
	defer o.farm.doubting.Unlock()
	_, unlogged, err := o.compareTombstones()
	if lost := slices.DeleteFunc(unlogged, func(name string) bool { return !o.isLostRemoval(name) }); err == nil && len(lost) > 0 {
		err = o.store.Unremove(lost...)
	}
	if err != nil || !o.farm.hasLostTombstones.Load() {
		return err
	}
	o.farm.doubtIsSaved = false
	if err := o.disk.Remove(filepath.Join(o.dir, doubtFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	o.farm.hasLostTombstones.Store(false)
	return nil
}

// isLostRemoval reports whether a tombstone that the log lacks is from another history, in which the name may have had another image.
func (o *Origin) isLostRemoval(name string) bool {
	_, lost := o.farm.lostRemovals.Load(name)
	_, conflicting := o.catalog.Strays()
	return lost || slices.ContainsFunc(conflicting, func(r store.Record) bool { return r.Name == name })
}
