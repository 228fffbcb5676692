package originapi

import (
	"context"
	"errors"
	"slices"
	"time"

	"swarmboot/internal/swarm/grid"
)

// PathWatch takes a WatchQuery, and answers with a dashboard.View.
const PathWatch = "/watch"

// WatchQuery asks what an origin sees of the farm.
type WatchQuery struct {
	VM    string `json:"vm,omitempty"`    // also list the VMs of this name
	Disks bool   `json:"disks,omitempty"` // also list every disk
	Image string `json:"image,omitempty"` // but only those attached by this name or tag
	Find  string `json:"find,omitempty"`  // also list the VMs that match this
	Brief bool   `json:"brief,omitempty"` // tell only of the origin itself
}

// SlowRead is the promised bound on a read.
const SlowRead = 2 * time.Second

// LatencyBounds are the upper bounds of all but the last of Reads.ByLatency.
var LatencyBounds = [...]time.Duration{
	100 * time.Microsecond, 300 * time.Microsecond, time.Millisecond, 3 * time.Millisecond, 10 * time.Millisecond,
	30 * time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond, time.Second, SlowRead,
}

// Reads counts guests' reads. Unlike quantiles, these can be summed over hosts and over time.
type Reads struct {
	ByLatency [len(LatencyBounds) + 1]int64 `json:"by_latency"`
	Failed    int64                         `json:"failed"`
	Seconds   float64                       `json:"seconds"` // what they took together
}

// Slow counts the reads that took longer than SlowRead.
func (r Reads) Slow() int64 { return r.ByLatency[len(LatencyBounds)] }

// Plus adds other, times sign.
func (r Reads) Plus(sign int64, other Reads) Reads {
	for i, count := range other.ByLatency {
		r.ByLatency[i] += sign * count
	}
	r.Failed += sign * other.Failed
	r.Seconds += float64(sign) * other.Seconds
	return r
}

// Watch returns the views of the origins that answer, and an error if any does not.
func Watch[View any](ctx context.Context, c *Client, query WatchQuery) (map[string]View, error) {
	return askEach[View](ctx, c, PathWatch, query)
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
