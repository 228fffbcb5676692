package origin

import (
	"net/http"
	"slices"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
)

// An origin holds an image if the replica has it whole and, once it is safe, the uploads have read it. This file joins the two.

// countTimeout is how long a list or a tag waits for the first count, which takes a moment unless the store is large.
const countTimeout = 3 * time.Second

func (o *Origin) awaitFirstCount() {
	for _, done := range []<-chan struct{}{o.replica.Counted(), o.uploads.Recalled()} {
		select {
		case <-done:
		case <-time.After(time.Until(o.started.Add(countTimeout))):
		}
	}
}

// correct leaves Held only on the images that this origin holds.
func (o *Origin) correct(images []catalog.Listing) []catalog.Listing {
	for i, image := range images {
		images[i].Held = image.Held && (image.Stage != catalog.Safe || !o.uploads.IsUnread(image.Name))
	}
	return o.replica.Correct(images)
}

// Unheld lists those of Images that this origin does not hold, without a look at the others.
// It cannot, unless the catalogue's latest change is that of a receipt, and the store has been counted.
func (o *Origin) Unheld(as catalog.Receipt) (_ []catalog.Listing, known bool) {
	digests, counted := o.replica.NotWhole()
	doubtful := o.uploads.Unread()
	for _, digest := range digests {
		for _, record := range o.store.NamesOf(digest) {
			doubtful = append(doubtful, record.Name)
		}
	}
	images, current := o.catalog.UnheldListings(as, doubtful)
	return slices.DeleteFunc(o.correct(images), func(image catalog.Listing) bool { return image.Held }), counted && current && !o.witness
}

func (o *Origin) giveStock(_ *http.Request, query originapi.StockQuery) (originapi.Stock, error) {
	stock := o.replica.Stock(query)
	stock.Reread = o.uploads.Reread()
	return stock, nil
}
