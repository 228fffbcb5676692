package originapi

import (
	"context"
	"maps"
	"slices"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/keys"
)

// PathMoment gives a catalog.Receipt, once a majority has confirmed it. Witnesses serve it too.
const PathMoment = "/moment"

// A Moment stands for all that a farm had confirmed when it was asked.
type Moment struct {
	Receipts    []catalog.Receipt // one from each member that answered
	Revocations []keys.Revocation
}

// Moment fails unless a majority of the members is up.
func (c *Client) Moment(ctx context.Context) (Moment, error) {
	c.LearnRevocations(ctx)
	receipts, err := askAny[catalog.Receipt](ctx, c, PathMoment, nil, grace{})
	return Moment{slices.Collect(maps.Values(receipts)), c.ring.Revocations()}, err
}
