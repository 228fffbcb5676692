package prefetch

import (
	"context"
	"slices"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/grid"
)

// When a host comes or goes, the others' shares change by a few slots. A pass would look every piece of every image up in the cache
// several times. This file deals only with the pieces that change hands, and leaves every doubt to a pass.

// shareUse is at least what the shares of the last pass take, if it placed them all and had nothing to try again.
type shareUse struct {
	bytes  int64
	pieces int
}

// reshareAll moves images that a pass has placed to their present shares. It reports false if they need another pass.
func (p *Placer) reshareAll(ctx context.Context, placings []*placing, use *shareUse) bool {
	pass := newPass(&p.PlacerConfig, &p.batches)
	for _, g := range placings {
		start := time.Now()
		share, _, _ := p.Share(g.Digest)
		change, ok := p.changeOfShare(ctx, g, share)
		if !ok {
			return false
		}
		// A piece that images have in common counts for each, and one that has left the share still counts.
		use.bytes, use.pieces = use.bytes+storedSize(change.gained), use.pieces+len(change.gained)
		if use.bytes > pass.shareRoom || use.pieces > pass.sharePieces {
			return false
		}
		lacked := slices.DeleteFunc(slices.Clone(change.gained), func(ref piece.Ref) bool { return p.Swarm.Renew(ref.Name) })
		err := watchingCache(ctx, p.Swarm, func(ctx context.Context) error {
			if err := pass.pour(ctx, func(add func(piece.Ref) error) error { return each(lacked, add) }); err != nil {
				return err
			}
			return keep(ctx, p.Swarm, change.gained, piece.Idle)
		})
		if err != nil || !p.applyChange(g, change) {
			return false
		}
		p.judge(ctx, "placed", g, storedSize(lacked), start, nil)
		p.update(ctx, func() { g.settle(nil) })
	}
	p.takeStockOfRetired(ctx)
	return true
}

// A shareChange leads from the share that an image's watch is on to another.
type shareChange struct {
	watch  Watch
	to     grid.Share
	pages  map[uint64]bool // the keys of the index, which is in every share; nil if the share is the same
	gained []piece.Ref
}

// changeOfShare fails unless the host has all of the share that it watches, and was in service for both.
func (p *Placer) changeOfShare(ctx context.Context, g *placing, share grid.Share) (c shareChange, ok bool) {
	p.mu.Lock()
	from := g.watched
	if g.watch != nil {
		c = shareChange{watch: g.watch.Watch, to: share}
	}
	p.mu.Unlock()
	if c.watch == nil || !from.InService() || !share.InService() || !c.watch.Whole() {
		return c, false
	} else if from == share {
		return c, true
	}
	holds, held := share.Holder(), from.Holder()
	gain := func(e index.Entry) error {
		if key := e.Ref.Name.Key(); holds(key) && !held(key) {
			c.gained = append(c.gained, e.Ref)
		}
		return nil
	}
	if share.Within(from) { // so no leaf is read
		gain = nil
	}
	c.pages = map[uint64]bool{}
	err := index.New(cached{p.Swarm}, g.Digest, g.Size).Walk(ctx, piece.Idle, func(page piece.Ref, _, _ int64) error {
		c.pages[page.Name.Key()] = true
		return p.Calm.Wait(ctx)
	}, gain)
	return c, err == nil
}

// applyChange moves an image's watch, and reports whether the host has all of the new share.
func (p *Placer) applyChange(g *placing, c shareChange) bool {
	if c.pages != nil {
		p.setWatched(g, grid.Share{}) // it is on neither meanwhile
		holds := c.to.Holder()
		c.watch.Change(func(key uint64) bool { return holds(key) || c.pages[key] }, c.gained)
		p.setWatched(g, c.to)
	}
	return c.watch.Whole()
}

func (p *Placer) setWatched(g *placing, share grid.Share) {
	p.mu.Lock()
	defer p.mu.Unlock()
	g.watched = share
}
