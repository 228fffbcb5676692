package originclient

import (
	"context"
	"errors"
	"fmt"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
)

// List merges the inventories of the origins that answer, and returns an error if any does not, or is of another farm.
// If any images are named, it may leave out the others.
func (c *Client) List(ctx context.Context, names ...string) (originapi.Overview, error) {
	return c.Survey(ctx, originapi.ListQuery{Names: names})
}

// Survey is List with a query.
func (c *Client) Survey(ctx context.Context, query originapi.ListQuery) (originapi.Overview, error) {
	inventories, silent := askEach[catalog.Inventory](ctx, c, originapi.PathList, query)
	all := catalog.Survey(inventories, len(c.origins))
	for origin, inventory := range inventories {
		if inventory.Farm.Excludes(all.Farm) {
			silent = errors.Join(silent, otherFarm(origin, "the others"))
		}
	}
	return all, silent
}

// Usage asks the origins that hold an image, in turn, how much room it takes, and for its parts.
func (c *Client) Usage(ctx context.Context, image originapi.Listing) (originapi.Usage, error) {
	usage, err := askInTurn[originapi.Usage](ctx, c, image.Origins, originapi.PathUsage, image.Name)
	if err != nil {
		err = fmt.Errorf("the stored size of %s is unknown, since no origin that holds it has answered: %w", image.Name, err)
	}
	return usage, err
}
