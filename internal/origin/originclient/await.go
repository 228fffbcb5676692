package originclient

import (
	"context"
	"sync"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

// Await returns once Resolve is worth calling: an origin can serve the image or knows that it never will, or every origin has refused this client.
// It also returns when ctx ends. It outlasts origins that are away, and calls absent, perhaps concurrently, whenever one begins to wait.
func (c *Client) Await(ctx context.Context, ref catalog.Ref, absent func()) {
	ctx, found := context.WithCancel(ctx)
	defer found()
	hear := func(there bool) bool {
		if !there {
			absent()
		}
		return there
	}
	var all sync.WaitGroup
	for _, origin := range c.origins {
		all.Go(func() {
			err := poll(ctx, c, origin, originapi.PathAwait, ref, hear)
			for backoff := checkInBackoff(0); retry.Worthwhile(err) && retry.Sleep(ctx, backoff.Next()); {
				err = poll(ctx, c, origin, originapi.PathAwait, ref, hear)
			}
			if err == nil {
				found()
			}
		})
	}
	all.Wait()
}
