package origin

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/recent"
)

// roots remembers which images have parts, so that a storm's lookups do not wait for the store's device.
type roots struct {
	reads singleflight.Group // so that a device that hangs holds one thread for each image

	mu    sync.Mutex
	known recent.Map[root]
}

type root struct {
	digest   piece.Name
	hasParts bool
}

// mayHaveParts is true if the root page cannot be read here within patience, so that the caller gets the page from whoever has it.
// With a nil patience it waits for the device, and is true only of an image that is known to have parts.
func (r *roots) mayHaveParts(ctx context.Context, source piece.Source, image store.Record, patience <-chan time.Time) bool {
	r.mu.Lock()
	known, _ := r.known.Get(image.Digest.Key())
	r.mu.Unlock()
	if known.digest == image.Digest {
		return known.hasParts
	}
	reading := r.reads.DoChan(image.Digest.String(), func() (any, error) { return r.read(context.WithoutCancel(ctx), source, image) })
	select {
	case read := <-reading:
		return read.Val.(bool) || read.Err != nil && patience != nil
	case <-patience:
	case <-ctx.Done():
	}
	return true
}

func (r *roots) read(ctx context.Context, source piece.Source, image store.Record) (hasParts bool, _ error) {
	parts, err := index.New(source, image.Digest, image.Size).Parts(ctx, piece.Need{})
	if err == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.known.Limit = 1024
		r.known.Set(image.Digest.Key(), root{image.Digest, len(parts) > 0})
	}
	return len(parts) > 0, err
}
