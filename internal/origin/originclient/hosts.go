package originclient

import (
	"context"
	"time"

	"swarmboot/internal/origin/originapi"
)

// hostsGrace is how long the other origins get to list the hosts, once one has.
const hostsGrace = time.Second

// ListHosts returns the lists of the origins that answer. It fails only if none does.
func ListHosts[List any](ctx context.Context, c *Client, query originapi.HostsQuery) (map[string]List, error) {
	return askAny[List](ctx, c, originapi.PathHosts, query, grace{Duration: hostsGrace})
}
