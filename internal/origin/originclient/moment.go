package originclient

import (
	"context"
	"maps"
	"slices"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
)

// Moment fails unless a majority of the members is up.
func (c *Client) Moment(ctx context.Context) (originapi.Moment, error) {
	c.LearnRevocations(ctx)
	receipts, err := askAny[catalog.Receipt](ctx, c, originapi.PathMoment, nil, grace{})
	return originapi.Moment{Receipts: slices.Collect(maps.Values(receipts)), Revocations: c.ring.Revocations()}, err
}
