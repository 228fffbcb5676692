package origin

import (
	"cmp"
	"time"

	"swarmboot/internal/farm"
	"swarmboot/internal/piece"
)

const (
	// watchPeriod is how soon hosts hear of an image that another process published into the store.
	watchPeriod = time.Second
	// announced is how many of the newest images hosts hear of.
	announced = 64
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
	o.roster.SetCatalog(farm.Catalog{Images: images[max(0, len(images)-announced):], Tombstones: len(removed)})
}

// checkDigest fails unless the store has an image with a digest, if only a removed one.
func (o *Origin) checkDigest(digest piece.Name) error {
	if o.catalog.Load().digests[digest] {
		return nil
	}
	_, err := o.store.ByDigest(digest)
	return err
}
