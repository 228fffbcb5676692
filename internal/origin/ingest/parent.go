package ingest

import (
	"context"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/chores"
	"swarmboot/internal/platform/retry"
)

const (
	// guessTimeout leaves half of a publisher's wait for the binding itself.
	guessTimeout = 5 * time.Second
	// awaitedSamples is how many of the newest releases a guess samples itself, if need be: the latest of each of eight lines of images.
	// Older ones lack samples only for some minutes after an upgrade or a refill.
	awaitedSamples = 8
)

// chooseParent replaces a parent that the store lacks with the most alike release.
func (u *Uploads) chooseParent(ctx context.Context, record *store.Record) {
	if record.Parent != (piece.Name{}) {
		if _, err := u.config.Store.ByDigest(record.Parent); err == nil {
			return
		}
	}
	ctx, cancel := context.WithTimeout(ctx, guessTimeout)
	defer cancel()
	record.Parent = u.config.Store.ClosestAmong(ctx, *record, u.candidates(), awaitedSamples)
}

// candidates lists the releases that can become a parent.
func (u *Uploads) candidates() []store.Record {
	return u.config.Catalog.Newest(false, store.MaxCompared)
}

// keepSamples samples each release ahead of the publishes that will be compared with it.
func (u *Uploads) keepSamples() {
	for {
		changed := u.config.Catalog.Changed()
		u.config.Store.KeepSamples(u.ctx, u.candidates(), func() { u.config.Guests.Yield(u.ctx, false) })
		select {
		case <-changed:
		case <-u.ctx.Done():
		}
		if !retry.Sleep(u.ctx, chores.LookPeriod) {
			return
		}
	}
}
