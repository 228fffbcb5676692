package origin

import (
	"context"
	"errors"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/retry"
)

// finishPause is the wait before an image that was not whole is looked at again.
const finishPause = 5 * time.Second

// markFinished brings the records of commits in line with the catalogue, so that losing that hides none that succeeded.
func (o *Origin) markFinished() (failures error) {
	names := o.catalog.NewlyFinished()
	if len(names) == 0 {
		return nil
	}
	for _, name := range names {
		failures = errors.Join(failures, o.store.MarkFinished(o.ctx, name))
	}
	return errors.Join(failures, o.look())
}

// finishPublishes records the images that have a name and all their pieces, but whose publisher has not said so.
// A name is bound only once the pieces are durable, so whatever cuts a publish off after that, it completes.
func (o *Origin) finishPublishes() {
	due := map[string]time.Time{}
	o.every(lookPeriod, "finish a publish", func() (failures error) {
		before := due
		due = map[string]time.Time{}
		unheld, _ := o.catalog.Unheld()
		for _, record := range unheld {
			at, seen := before[record.Name] // its publisher gets one round
			if seen && time.Now().After(at) && o.ctx.Err() == nil {
				if err := o.shelveSound(record); err == nil {
					o.log.Info("finished a publish that had broken off", "image", record.Name)
				} else if !errors.Is(err, store.ErrIncomplete) { // the copier's job
					failures = errors.Join(failures, err)
				}
				at = time.Now().Add(finishPause)
			}
			due[record.Name] = at
		}
		return failures
	})
}

// shelveSound is shelve for an image that may reuse pieces which no check has read. It fails with store.ErrIncomplete
// also if the publisher or the copier records the image first, and then reads no more.
func (o *Origin) shelveSound(record store.Record) error {
	ctx, cancel := context.WithCancel(o.ctx)
	defer cancel()
	o.tasks.Go(func() {
		for !o.catalog.Holds(record.Name) && retry.Sleep(ctx, minSyncPause) {
			continue
		}
		cancel()
	})
	lacking, err := o.store.Missing(ctx, record) // which costs far less
	if err == nil && len(lacking) == 0 {
		lacking, err = o.store.Damaged(ctx, record)
	}
	if len(lacking) > 0 || ctx.Err() != nil {
		return store.ErrIncomplete
	} else if err != nil {
		return err
	}
	return o.shelve(record)
}
