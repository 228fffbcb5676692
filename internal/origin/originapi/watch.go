package originapi

import (
	"time"

	"swarmboot/internal/origin/catalog"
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
	// As has a member's latest change. In a brief view, an origin with the same names the images that it lacks, and not those that it holds.
	As catalog.Receipt `json:"as,omitzero"`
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
	ByLatency  [len(LatencyBounds) + 1]int64 `json:"by_latency"`
	Failed     int64                         `json:"failed"`
	Unanswered int64                         `json:"unanswered,omitempty"` // their clients left first; ByLatency has them with their waits
	Seconds    float64                       `json:"seconds"`              // what they took together
}

// Slow counts the reads that took longer than SlowRead.
func (r Reads) Slow() int64 { return r.ByLatency[len(LatencyBounds)] }

// Plus adds other, times sign.
func (r Reads) Plus(sign int64, other Reads) Reads {
	for i, count := range other.ByLatency {
		r.ByLatency[i] += sign * count
	}
	r.Failed += sign * other.Failed
	r.Unanswered += sign * other.Unanswered
	r.Seconds += float64(sign) * other.Seconds
	return r
}
