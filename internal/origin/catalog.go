package origin

import (
	"slices"
	"time"

	"swarmboot/internal/farm"
)

const (
	// watchPeriod is how soon hosts hear of an image that another process published into the store.
	watchPeriod = 500 * time.Millisecond
	// catalogSize is how many of the newest images hosts hear of.
	catalogSize = 64
)

// watchStore keeps the hosts' catalog current.
func (o *Origin) watchStore() {
	tick := time.NewTicker(watchPeriod)
	defer tick.Stop()
	for {
		if err := o.announce(); err != nil {
			o.diskTrouble.Do(func() { o.log.Error("cannot list the store", "error", err) })
		}
		select {
		case <-tick.C:
		case <-o.ctx.Done():
			return
		}
	}
}

func (o *Origin) announce() error {
	images, err := o.store.Images()
	if err != nil {
		return err
	}
	removed, err := o.store.Removed()
	if err != nil {
		return err
	}
	slices.SortFunc(images, farm.OldestFirst)
	o.roster.SetCatalog(farm.Catalog{Images: images[max(0, len(images)-catalogSize):], Tombstones: int64(len(removed))})
	return nil
}
