package prefetch

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/retry"
)

const (
	// Index pages up to eagerIndex stored bytes queue behind the hot set. Those up to idleIndex wait for an idle link.
	// The first adds at most about 1% to a boot's bytes, and the second bounds what a huge image's index can take.
	eagerIndex = 4 << 20
	idleIndex  = 32 << 20

	retryAfter = 30 * time.Second // long, since no read depends on this work
	openGets   = 64               // about 2 MB, which keeps a link busy with few goroutines
)

// background fetches the index, once the image is in use on this host.
func (m *Image) background(ctx context.Context) {
	select {
	case <-m.inUse:
	case <-ctx.Done():
		return
	}
	for {
		var pages []piece.Ref
		err := m.Index.Walk(ctx, piece.Bulk, func(ref piece.Ref, _, _ int64) error {
			pages = append(pages, ref)
			return nil
		}, nil)
		pages = within(pages, min(idleIndex, m.CacheLimit/16))
		eager := within(pages, eagerIndex)
		m.Swarm.Prefetch(m.tag, eager, piece.Bulk)
		m.Swarm.Prefetch(m.tag, pages[len(eager):], piece.Idle)
		if err == nil || !retry.Sleep(ctx, retryAfter) {
			return
		}
	}
}

// getAll returns when the host has fetched those of the pieces that it lacks.
func getAll(ctx context.Context, swarm Swarm, refs []piece.Ref, u piece.Urgency) error {
	group, fetching := errgroup.WithContext(ctx)
	group.SetLimit(openGets)
	for _, ref := range refs {
		if fetching.Err() == nil && !swarm.Has(ref.Name) {
			group.Go(func() error {
				_, err := swarm.Get(fetching, ref, piece.Need{Urgency: u})
				return err
			})
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
