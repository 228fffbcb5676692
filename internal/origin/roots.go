package origin

import (
	"context"
	"sync"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/recent"
)

// roots remembers which images have parts, so that a storm's lookups do not wait for the store's device.
type roots struct {
	mu    sync.Mutex
	known recent.Map[root]
}

type root struct {
	digest   piece.Name
	hasParts bool
}

// hasParts is false if the root page cannot be read here. Another origin may know better, and otherwise the caller meets that by itself.
func (r *roots) hasParts(ctx context.Context, source piece.Source, image store.Record) bool {
	r.mu.Lock()
	known, _ := r.known.Get(image.Digest.Key())
	r.mu.Unlock()
	if known.digest == image.Digest {
		return known.hasParts
	}
	parts, err := index.New(source, image.Digest, image.Size).Parts(ctx, piece.Need{})
	if err == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.known.Limit = 1024
		r.known.Set(image.Digest.Key(), root{image.Digest, len(parts) > 0})
	}
	return len(parts) > 0
}
