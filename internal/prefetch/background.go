package prefetch

import (
	"context"
	"errors"
	"time"

	"swarmboot/internal/index"
	"swarmboot/internal/piece"
	"swarmboot/internal/retry"
)

const (
	// Index pages up to eagerIndex stored bytes queue behind the hot set. Those up to idleIndex wait for an idle link.
	eagerIndex = 4 << 20
	idleIndex  = 32 << 20

	quietBeforeFill = 5 * time.Second
	retryFillAfter  = 30 * time.Second
	fillPatience    = time.Minute
	fillPoll        = 100 * time.Millisecond
	fillBatch       = 128
)

var errCacheFull = errors.New("the cache has no room to spare")

// background fetches what no guest is known to need, once the image is in use on this host.
func (m *Image) background(ctx context.Context) {
	select {
	case <-m.inUse:
	case <-ctx.Done():
		return
	}
	for {
		err := m.prefetchIndex(ctx)
		if err == nil {
			err = m.fill(ctx)
		}
		if err == nil || errors.Is(err, errCacheFull) || ctx.Err() != nil {
			return
		}
		m.Log.Debug("background fill will be retried", "image", m.Index.Digest(), "error", err)
		if !retry.Sleep(ctx, retryFillAfter) {
			return
		}
	}
}

func (m *Image) prefetchIndex(ctx context.Context) error {
	var pages []piece.Ref
	err := m.Index.Walk(ctx, piece.Bulk, func(ref piece.Ref, _, _ int64) error {
		pages = append(pages, ref)
		return nil
	}, nil)
	pages = within(pages, min(idleIndex, m.CacheLimit/16))
	eager := within(pages, eagerIndex)
	m.Swarm.Expect(pages)
	m.Swarm.Prefetch(m.tag, eager, piece.Bulk)
	m.Swarm.Prefetch(m.tag, pages[len(eager):], piece.Idle)
	return err
}

// fill fetches the pieces of which this host is the root, then those of which it is the second root.
func (m *Image) fill(ctx context.Context) error {
	f := filler{Image: m, fillTag: tags.Add(1), used: m.CacheUsed}
	if f.used == nil {
		f.used = func() int64 { return f.counted }
	}
	for rank := range 2 {
		// With nothing batched, this checks that the walk, which caches the index, may begin.
		if err := f.flush(ctx); err != nil {
			return err
		}
		err := m.Index.Walk(ctx, piece.Idle, nil, func(e index.Entry) error {
			if m.Swarm.Has(e.Ref.Name) {
				if rank == 0 {
					f.counted += int64(e.Ref.Size)
				}
			} else if m.Swarm.Owns(e.Ref.Name, rank) {
				f.batch = append(f.batch, e.Ref)
			}
			if len(f.batch) < fillBatch {
				return nil
			}
			return f.flush(ctx)
		})
		if err == nil {
			err = f.flush(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

type filler struct {
	*Image
	fillTag uint64
	used    func() int64
	counted int64 // stored bytes of this image found cached or fetched
	batch   []piece.Ref
}

// flush queues the batch and waits for it. It leaves a quarter of the cache free for the next boot.
func (f *filler) flush(ctx context.Context) error {
	if err := f.awaitQuiet(ctx); err != nil {
		return err
	}
	room := f.CacheLimit - f.lead() - f.used()
	fits := within(f.batch, room)
	if err := f.fetch(ctx, fits); err != nil {
		return err
	}
	if room <= 0 || len(fits) < len(f.batch) {
		return errCacheFull
	}
	f.counted, f.batch = f.counted+storedSize(fits), f.batch[:0]
	return nil
}

// fetch goes through the prefetch queue, because Get would not wait for an idle link or heed the rate cap.
func (f *filler) fetch(ctx context.Context, refs []piece.Ref) error {
	if len(refs) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, fillPatience)
	defer cancel()
	f.Swarm.Prefetch(f.fillTag, refs, piece.Idle)
	for _, ref := range refs {
		for !f.Swarm.Has(ref.Name) {
			if !retry.Sleep(ctx, fillPoll) {
				f.Swarm.Forget(f.fillTag)
				return ctx.Err()
			}
		}
	}
	return nil
}

func (m *Image) awaitQuiet(ctx context.Context) error {
	for {
		left := time.Duration(m.lastBusy.Load()) + quietBeforeFill - time.Since(m.started)
		if left <= 0 || !retry.Sleep(ctx, left) {
			return ctx.Err()
		}
	}
}
