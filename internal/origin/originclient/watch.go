package originclient

import (
	"context"
	"errors"
	"slices"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/swarm/grid"
)

// Watch returns the views of the origins that answer, and an error if any does not.
func Watch[View any](ctx context.Context, c *Client, query originapi.WatchQuery) (map[string]View, error) {
	return askEach[View](ctx, c, originapi.PathWatch, query)
}

// Origins lists the client's origins, sorted.
func (c *Client) Origins() []string { return slices.Clone(c.origins) }

// CheckedIn lists the origins with which Follow has not failed since it last checked in.
func (c *Client) CheckedIn() []string {
	return slices.DeleteFunc(c.Origins(), func(origin string) bool { return !c.present(origin) })
}

// Absence says why the host is checked in with no origin. It is nil if it is checked in with any.
func (c *Client) Absence() (err error) {
	for _, origin := range c.origins {
		why, absent := c.absent.Load(origin)
		if !absent {
			return nil
		}
		err = errors.Join(err, why.(error))
	}
	return err
}

// Heard reports whether the host is checked in anywhere, and every origin that it is checked in with lists it with this drain.
func (c *Client) Heard(drain grid.Drain) bool {
	origins := c.CheckedIn()
	return len(origins) > 0 && !slices.ContainsFunc(origins, func(origin string) bool {
		listed, _ := c.drains.Load(origin)
		return listed != drain
	})
}
