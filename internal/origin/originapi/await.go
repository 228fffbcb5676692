package originapi

import (
	"context"
	"sync"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/retry"
)

// Await returns once Resolve is worth calling: an origin can serve the image or knows that it never will, or every origin has refused this client.
// It also returns when ctx ends. It outlasts origins that are away, and calls absent, perhaps concurrently, whenever one begins to wait.
func (c *Client) Await(ctx context.Context, ref catalog.Ref, absent func()) {
	ctx, found := context.WithCancel(ctx)
	defer found()
	var all sync.WaitGroup
	for _, origin := range c.origins {
		all.Go(func() {
			err := c.awaitAt(ctx, origin, ref, absent)
			for backoff := checkInBackoff(0); retry.Worthwhile(err) && retry.Sleep(ctx, backoff.Next()); {
				err = c.awaitAt(ctx, origin, ref, absent)
			}
			if err == nil {
				found()
			}
		})
	}
	all.Wait()
}

func (c *Client) awaitAt(ctx context.Context, origin string, ref catalog.Ref, absent func()) error {
	body, err := c.postJSON(ctx, origin, PathAwait, ref)
	if err != nil {
		return err
	}
	defer body.Close()
	for messages := ReadMessages(body, MaxReply); ; absent() {
		var there bool
		if err := messages.Next(&there); err != nil {
			return c.unreachable(origin, err)
		} else if there {
			return nil
		}
	}
}
