package offsite

import (
	"context"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/platform/bucket"
)

const (
	// MinKeep is the least time for which a backup stays once a later one exists.
	MinKeep = 48 * time.Hour
	// longestBeside is for how long a backup may run beside others.
	longestBeside = 12 * time.Hour
	// clockSlack is far more than the difference between the clocks at which a server refuses a signature.
	clockSlack = 2 * time.Hour
	// prunePeriod gathers the deletions, since each round reads every manifest that stays.
	prunePeriod = 24 * time.Hour
)

// expired divides backups at the last whole one that is old enough. That one stays, since it was the newest until less than keep ago.
func expired(backups []Backup, now time.Time, keep time.Duration) (gone, stay []Backup) {
	limit := now.Add(-max(keep, MinKeep)).Truncate(prunePeriod)
	for i, b := range slices.Backward(backups) {
		if b.Whole && b.Modified.Before(limit) {
			return backups[:i], backups[i:]
		}
	}
	return nil, backups
}

// prune deletes the expired backups, and the old objects that no other has. It takes the present time from a backup that has just been
// written, so that only the server's clock counts.
func prune(ctx context.Context, folder *bucket.Folder, written string, keep time.Duration) (pruned int, _ error) {
	backups, err := List(ctx, folder)
	i := slices.IndexFunc(backups, func(b Backup) bool { return b.ID == written })
	if err != nil || i < 0 {
		return 0, err
	}
	gone, stay := expired(backups, backups[i].Modified, keep)
	if len(gone) == 0 {
		return 0, nil
	}
	var needed sync.Map
	if err := inParallel(ctx, len(stay), func(ctx context.Context, i int) error {
		m, err := readManifest(ctx, folder, stay[i].Object)
		for _, f := range m.Files {
			needed.Store(f.Object, true)
		}
		return err
	}); err != nil {
		return 0, err
	}
	objects, err := listObjects(ctx, folder)
	if err != nil {
		return 0, err
	}
	objects = slices.DeleteFunc(objects, func(o bucket.Object) bool {
		_, isNeeded := needed.Load(o.Name)
		return isNeeded || !o.Modified.Before(stay[0].Modified)
	})
	if err := inParallel(ctx, len(gone), func(ctx context.Context, i int) error { return folder.Delete(ctx, gone[i].Name) }); err != nil {
		return 0, err
	}
	return len(gone), inParallel(ctx, len(objects), func(ctx context.Context, i int) error { return folder.Delete(ctx, objects[i].Name) })
}
