package originapi

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/retry"
)

// PathWarm takes a WarmOrder, which may be repeated, and answers with a WarmProgress.
const PathWarm = "/warm"

const (
	// MaxWarmOrders is how many orders an origin or a host remembers.
	MaxWarmOrders = 16
	warmPoll      = 100 * time.Millisecond
	// leaverGrace follows a host's leaving during a wait. In that time it returns, if it was the origin that stalled,
	// or the others report that their shares have grown.
	leaverGrace = 10 * time.Second
)

// WarmOrder asks every host to fetch an image's hot set and its own share of the rest.
type WarmOrder struct {
	ID    string      `json:"id"`
	Image catalog.Ref `json:"image"`
}

// WarmState is how far a host has got with an order. Where origins differ, the greater stands.
type WarmState uint8

// A host that is down or drained is absent.
const (
	WarmAbsent WarmState = iota
	WarmPending
	WarmFailed
	WarmDone
)

// WarmOutcome is one host's progress.
type WarmOutcome struct {
	State WarmState `json:"state"`
	Error string    `json:"error,omitempty"`
}

// WarmProgress is what one origin has heard of an order.
type WarmProgress struct {
	Hosts   map[string]WarmOutcome `json:"hosts"` // by address
	Settled bool                   `json:"settled"`
}

// Warming is the whole farm's progress.
type Warming struct {
	Image   string            `json:"image"`
	Digest  string            `json:"digest"`
	Done    bool              `json:"done"` // no host is left to wait for
	Warm    int               `json:"warm"`
	Pending []string          `json:"pending"`
	Absent  []string          `json:"absent"`
	Failed  map[string]string `json:"failed"`
}

// Warm gives every host an order, by way of the origins that answer. Then, for as long as wait is content with
// the progress so far, it waits until the order is done.
func (c *Client) Warm(ctx context.Context, image store.Record, wait func(Warming) bool) (Warming, error) {
	order := WarmOrder{rand.Text(), catalog.Ref{Name: image.Name, Digest: image.Digest.String()}}
	var absent []string
	var lastLeft time.Time
	for first := true; ; first = false {
		// The origins keep orders only in memory, so each call repeats it.
		outcomes, err := gather(ctx, c, PathWarm, order, 1, func(WarmProgress) grace { return grace{Duration: loneGrace} })
		if err != nil {
			return Warming{}, err
		}
		warming, err := sumUp(order, outcomes)
		if !first && slices.ContainsFunc(warming.Absent, func(addr string) bool { _, was := slices.BinarySearch(absent, addr); return !was }) {
			lastLeft = time.Now()
		}
		absent, warming.Done = warming.Absent, warming.Done && time.Since(lastLeft) > leaverGrace
		if err != nil || warming.Done || !wait(warming) {
			return warming, err
		}
		if !retry.Sleep(ctx, warmPoll) {
			return warming, retry.Later(context.Cause(ctx))
		}
	}
}

func sumUp(order WarmOrder, outcomes []outcome[WarmProgress]) (Warming, error) {
	sum := Warming{Image: order.Image.Name, Digest: order.Image.Digest, Pending: []string{}, Absent: []string{}, Failed: map[string]string{}}
	hosts := map[string]WarmOutcome{}
	var failures []error
	for _, o := range outcomes {
		if isVerdict(o.err) {
			return sum, o.err
		} else if o.err != nil {
			failures = append(failures, o.err)
		}
		sum.Done = sum.Done || o.reply.Settled // until then, an origin that has just started may not list every host
		for addr, host := range o.reply.Hosts {
			if host.State >= hosts[addr].State {
				hosts[addr] = host
			}
		}
	}
	if len(failures) == len(outcomes) {
		return sum, errors.Join(failures...)
	}
	for _, addr := range slices.Sorted(maps.Keys(hosts)) {
		switch host := hosts[addr]; host.State {
		case WarmAbsent:
			sum.Absent = append(sum.Absent, addr)
		case WarmFailed:
			sum.Failed[addr] = host.Error
		case WarmDone:
			sum.Warm++
		default:
			sum.Pending, sum.Done = append(sum.Pending, addr), false
		}
	}
	return sum, nil
}
