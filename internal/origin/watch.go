package origin

import (
	"fmt"
	"net/http"

	"swarmboot/internal/farm"
	"swarmboot/internal/watch"
)

// View describes the farm as this origin sees it.
func (o *Origin) View(query farm.WatchQuery) watch.View { return o.watcher.View(query) }

func (o *Origin) giveView(_ *http.Request, query farm.WatchQuery) (watch.View, error) {
	return o.View(query), nil
}

// Ready fails if the store cannot be read.
func (o *Origin) Ready() error {
	if _, err := o.store.Images(); err != nil {
		return fmt.Errorf("the store cannot be read: %w", err)
	}
	return nil
}
