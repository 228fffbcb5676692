package upload

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
)

const (
	// For yieldTime after a pull, the bulk builds up no queue. That covers a booting guest's pauses.
	yieldTime = 200 * time.Millisecond
	// While pulls come within stormGap of each other, the bulk also pauses that long after each batch, and so takes 6 MB/s at most.
	stormGap = 20 * time.Millisecond
	// earlyBatchBytes is small, since the batches under way cannot yield.
	earlyBatchBytes = 512 << 10
	// gatherPieces are about 200 MB, which repays the sync that follows their copy.
	gatherPieces = 8192
)

// early sends an image's index at once, and its pieces through a spool, from which the origins can also pull them.
type early struct {
	*transfer
	spool   *spool
	pages   []*originclient.Stream
	urgent  atomic.Pointer[time.Time] // when something last had to pass the bulk
	drained chan struct{}             // closed once every piece is queued, or the transfer has failed

	unpaused int // bytes that drain has queued since its last pause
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
	u.background.Go(func() {
		defer close(e.drained)
		if err := e.drain(); err != nil {
			e.fail(err)
		}
	})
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
	stored, err := e.spool.lend(name, buf)
	if stored != nil {
		e.urgent.Store(new(time.Now()))
		e.sent.Add(int64(len(stored)))
	}
	return stored, err
}

// drain leaves the lent pieces until last. Hosts can already get those, and copying them would take the origins' links from the pulls.
func (e *early) drain() error {
	lent, err := e.spool.drain(e.queueBehindPulls)
	if err != nil || len(lent) == 0 {
		return err
	} else if err := e.gather(nil); err != nil { // Each origin must have stored its own before another asks for them.
		return err
	}
	for offsets := range slices.Chunk(lent, gatherPieces) {
		if err := e.offerLent(offsets); err != nil {
			return err
		}
	}
	return nil
}

func (e *early) queueBehindPulls(name piece.Name, stored []byte, content store.Content) error {
	quiet := time.Since(*e.urgent.Load())
	e.unpaused += len(stored)
	if e.unpaused >= yieldingBytes && quiet < stormGap {
		time.Sleep(stormGap)
		e.unpaused = 0
	}
	e.queue(name, stored, content, quiet < yieldTime)
	return context.Cause(e.ctx)
}

// offerLent has the origins exchange some lent pieces, and then queues those like any others. So each origin reads
// its copy before the image is whole, and is sent only what it lacks.
func (e *early) offerLent(offsets []int64) (err error) {
	records, names := make([]record, len(offsets)), make([]piece.Name, len(offsets))
	for i, offset := range offsets {
		records[i], err = e.spool.recordAt(offset)
		if err != nil {
			return err
		}
		names[i] = records[i].name
	}
	if e.relays != nil { // Otherwise the command must not wait for every origin.
		if err := e.gather(names); err != nil {
			return err
		}
	}
	for _, r := range records {
		if err := e.spool.show(r, e.queueBehindPulls); err != nil {
			return err
		}
	}
	return nil
}

func (e *early) gather(lent []piece.Name) error {
	_, err := askAll(e.transfer, func(l originclient.Upload) ([]struct{}, error) { return nil, l.Gather(e.ctx, lent) })
	return err
}

// completeIndex follows the last add, and returns once the origins hold every page durably.
func (e *early) completeIndex() error {
	e.urgent.Store(new(time.Now()))
	e.spool.end()
	return e.finishStreams(e.pages)
}
