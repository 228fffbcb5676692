package originapi

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"

	"swarmboot/internal/image/store"
)

// dropouts is the origins that an upload goes on without. That needs --min-origins, and enough others.
type dropouts struct {
	quorum quorum

	dropping sync.Mutex
	dropped  map[string]bool
	ends     map[string]context.CancelFunc // of each origin's requests
}

// remaining is the quorum without the origins that were dropped.
func (d *dropouts) remaining() quorum {
	d.dropping.Lock()
	defer d.dropping.Unlock()
	return d.quorum.without(d.dropped)
}

// dealWith returns the context of an origin's requests, which ends if the origin is dropped.
func (d *dropouts) dealWith(ctx context.Context, origin string) context.Context {
	d.dropping.Lock()
	defer d.dropping.Unlock()
	ctx, d.ends[origin] = context.WithCancel(ctx)
	return ctx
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
	blameless := errors.Is(why, store.ErrMiscoded) || errors.Is(why, context.Canceled) || isVerdict(why) || errors.Is(why, ErrTaken)
	if blameless || d.quorum.least == 0 || d.quorum.without(dropped).copies() < d.quorum.least {
		return false
	}
	slog.Warn("going on without an origin", "origin", origin, "err", why)
	d.dropped = dropped
	if end := d.ends[origin]; end != nil {
		end()
	}
	return true
}
