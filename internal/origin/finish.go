package origin

import (
	"errors"
	"time"

	"swarmboot/internal/image/store"
)

// finishPause is the wait before an image that was not whole is looked at again.
const finishPause = 5 * time.Second

// finishPublishes records the images that have a name and all their pieces, but whose publisher has not said so.
// A name is bound only once the pieces are durable, so whatever cuts a publish off after that, it completes.
func (o *Origin) finishPublishes() {
	due := map[string]time.Time{}
	o.every(lookPeriod, "finish a publish", func() (failures error) {
		before := due
		due = map[string]time.Time{}
		for _, record := range o.catalog.Unheld() {
			at, seen := before[record.Name] // its publisher gets one round
			if seen && time.Now().After(at) && o.ctx.Err() == nil {
				if err := o.shelve(record); err == nil {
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
