package upload

import (
	"context"
	"sync/atomic"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
)

const (
	// For yieldTime after a pull, the bulk builds up no queue. That covers a booting guest's pauses.
	yieldTime = 200 * time.Millisecond
	// While pulls come within stormGap of each other, the bulk also pauses that long after each batch, and so takes 6 MB/s at most.
	stormGap = 20 * time.Millisecond
	// earlyBatchBytes is small, since the batches under way cannot yield.
	earlyBatchBytes = 512 << 10
)

// early sends an image's index at once, and its pieces through a spool, from which the origins can also pull them.
type early struct {
	*transfer
	spool   *spool
	pages   []*originapi.Stream
	urgent  atomic.Pointer[time.Time] // when something last had to pass the bulk
	drained chan struct{}             // closed once every piece is queued, or the transfer has failed
}

func (u *transfer) startEarly() (*early, error) {
	spool, err := newSpool()
	if err != nil {
		return nil, err
	}
	e := &early{transfer: u, spool: spool, drained: make(chan struct{})}
	e.urgent.Store(new(time.Time))
	u.batchBytes = earlyBatchBytes
	u.closers = append(u.closers, spool)
	context.AfterFunc(u.ctx, spool.end)
	for i, origin := range u.origins {
		ctx, lose := u.dealWith(u.ctx, origin), func(err error) { u.lose(origin, err) }
		if u.relays == nil {
			e.pages = append(e.pages, u.quorum.OpenStream(ctx, origin, originapi.PathUpload, originapi.Showing{}, lose))
		} else if i == 0 {
			e.pages = append(e.pages, u.quorum.OpenStream(ctx, origin, originapi.PathRelay, originapi.Showing{}, lose))
		}
		buf := new([piece.MaxStored]byte)
		if serve, err := u.lease(origin).Lend(ctx, func(name piece.Name) ([]byte, error) { return e.lend(name, buf) }); err != nil {
			lose(err)
		} else {
			u.background.Go(func() { lose(serve()) })
		}
	}
	u.background.Go(e.drain)
	return e, context.Cause(u.ctx)
}

// add spools a page too. Hosts hear of it only from that second copy, which follows the pieces that it lists.
func (e *early) add(name piece.Name, stored []byte, content store.Content) {
	if err := e.spool.add(name, stored, content); err != nil {
		e.fail(err)
	}
	if index.IsPage(stored) {
		var page batch
		page.add(name, stored, content)
		for _, s := range e.pages {
			e.write(s, &page, func(int) bool { return true })
		}
	}
}

func (e *early) lend(name piece.Name, buf *[piece.MaxStored]byte) ([]byte, error) {
	stored, err := e.spool.find(name, buf)
	if stored != nil {
		e.urgent.Store(new(time.Now()))
		e.sent.Add(int64(len(stored)))
	}
	return stored, err
}

func (e *early) drain() {
	defer close(e.drained)
	unpaused := 0
	err := e.spool.drain(func(name piece.Name, stored []byte, content store.Content) error {
		quiet := time.Since(*e.urgent.Load())
		unpaused += len(stored)
		if unpaused >= yieldingBytes && quiet < stormGap {
			time.Sleep(stormGap)
			unpaused = 0
		}
		e.queue(name, stored, content, quiet < yieldTime)
		return context.Cause(e.ctx)
	})
	if err != nil {
		e.fail(err)
	}
}

// completeIndex follows the last add, and returns once the origins hold every page durably.
func (e *early) completeIndex() error {
	e.urgent.Store(new(time.Now()))
	e.spool.end()
	return e.finishStreams(e.pages)
}
