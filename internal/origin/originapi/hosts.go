package originapi

import (
	"context"
	"time"
)

// PathHosts takes a HostsQuery, and answers with a dashboard.Fleet.
const PathHosts = "/hosts"

// hostsGrace is how long the other origins get to list the hosts, once one has.
const hostsGrace = time.Second

// HostsQuery asks an origin for its hosts.
type HostsQuery struct {
	Image string `json:"image,omitempty"` // also ask each how much of this image's hot set it holds; a tag will do
}

// HotSet is how much a host's cache has of the pieces that most boots of an image read. Its sizes are as stored.
type HotSet struct {
	Bytes     int64   `json:"bytes"`
	HeldBytes int64   `json:"held_bytes"`
	Fraction  float64 `json:"fraction"`
}

// ListHosts returns the lists of the origins that answer. It fails only if none does.
func ListHosts[List any](ctx context.Context, c *Client, query HostsQuery) (map[string]List, error) {
	return askAny[List](ctx, c, PathHosts, query, grace{Duration: hostsGrace})
}
