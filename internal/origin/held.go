package origin

import (
	"net/http"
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

func (o *Origin) giveStock(*http.Request, struct{}) (originapi.Stock, error) {
	stock := o.replica.Stock()
	stock.Reread = o.uploads.Reread()
	return stock, nil
}
