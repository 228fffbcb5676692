package origin

import (
	"cmp"
	"context"
	"errors"
	"time"

	"swarmboot/internal/farm"
	"swarmboot/internal/piece"
	"swarmboot/internal/store"
)

const (
	// watchPeriod is how soon hosts hear of an image that another process published into the store.
	watchPeriod = time.Second
	// announced is how many of the newest images hosts hear of.
	announced = 64
	// plannedAhead is how many of those get their plans compiled before anyone asks.
	plannedAhead = 4
)

// catalog is the store's live images as last listed. It saves work, and decides no answer.
type catalog struct {
	names   map[string]piece.Name
	digests map[piece.Name]bool
}

func (o *Origin) watchStore() {
	tick := time.NewTicker(watchPeriod)
	defer tick.Stop()
	for {
		select {
		case <-tick.C:
			o.announce()
		case <-o.ctx.Done():
			return
		}
	}
}

// announce lists the store, and tells the hosts of any change.
func (o *Origin) announce() {
	o.announcing.Lock()
	defer o.announcing.Unlock()
	images, err := o.store.Images()
	removed, removedErr := o.store.Removed()
	if err = cmp.Or(err, removedErr); err != nil {
		o.diskTrouble.Do(func() { o.log.Error("cannot list the store", "error", err) })
		return
	}
	c := &catalog{map[string]piece.Name{}, map[piece.Name]bool{}}
	for _, image := range images {
		c.names[image.Name], c.digests[image.Digest] = image.Digest, true
	}
	o.catalog.Store(c)
	o.roster.SetRemoved(removed)
	o.roster.SetCatalog(farm.Catalog{Images: o.withPlans(images[max(0, len(images)-announced):]), Tombstones: len(removed)})
}

// withPlans leaves out the new images whose plans are still being compiled, and starts on those.
// A host that knows an image waits for a plan only briefly. The caller holds announcing.
func (o *Origin) withPlans(images []store.Record) (ready []store.Record) {
	before := o.planned
	o.planned = map[string]bool{}
	for i, image := range images {
		done, started := before[image.Name]
		if !started {
			if done = i < len(images)-plannedAhead; !done && o.enter() {
				go o.planAhead(image)
			}
		}
		if o.planned[image.Name] = done; done {
			ready = append(ready, image)
		}
	}
	return ready
}

func (o *Origin) planAhead(image store.Record) {
	defer o.tasks.Done()
	for {
		// Any other failure is reported to whoever needs the plan.
		if _, err := o.library.Plan(o.ctx, image); !errors.Is(err, context.DeadlineExceeded) {
			break
		}
	}
	o.announcing.Lock()
	o.planned[image.Name] = true
	o.announcing.Unlock()
	o.announce()
}

// checkDigest fails unless the store has an image with a digest, if only a removed one.
func (o *Origin) checkDigest(digest piece.Name) error {
	if o.catalog.Load().digests[digest] {
		return nil
	}
	_, err := o.store.ByDigest(digest)
	return err
}
