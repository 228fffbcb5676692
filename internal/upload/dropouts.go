package upload

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originclient"
)

// dropouts is the origins that an upload goes on without. That needs --min-origins, and enough others.
type dropouts struct {
	quorum originclient.Quorum
	least  int

	dropping sync.Mutex
	dropped  map[string]bool
	ends     map[string][]context.CancelFunc // of each origin's requests
}

// remaining is the quorum without the origins that were dropped.
func (d *dropouts) remaining() originclient.Quorum {
	d.dropping.Lock()
	defer d.dropping.Unlock()
	return d.quorum.Without(d.dropped)
}

// dealWith returns a context for an origin's requests, which ends if the origin is dropped.
func (d *dropouts) dealWith(ctx context.Context, origin string) context.Context {
	d.dropping.Lock()
	defer d.dropping.Unlock()
	ctx, end := context.WithCancel(ctx)
	d.ends[origin] = append(d.ends[origin], end)
	if d.dropped[origin] {
		end()
	}
	return ctx
}

// settleForOne lets the upload do without any origin but the last.
func (d *dropouts) settleForOne() {
	d.dropping.Lock()
	defer d.dropping.Unlock()
	d.least = 1
}

// drop reports whether the upload can do without an origin that has failed, and if so does without it from now on.
func (d *dropouts) drop(origin string, why error) bool {
	d.dropping.Lock()
	defer d.dropping.Unlock()
	if d.dropped[origin] {
		return true
	}
	dropped := maps.Clone(d.dropped)
	dropped[origin] = true
	blameless := errors.Is(why, store.ErrMiscoded) || errors.Is(why, context.Canceled) || errors.Is(why, store.ErrRemoved) || errors.Is(why, store.ErrTaken)
	if blameless || d.least == 0 || d.quorum.Without(dropped).Copies() < d.least {
		return false
	}
	slog.Warn("going on without an origin", "origin", origin, "err", why)
	d.dropped = dropped
	for _, end := range d.ends[origin] {
		end()
	}
	return true
}
