package prefetch

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/grid"
)

// This file tells whether a host still holds its share of an image, and fetches nothing. A watch on the share is exact.
// Making one takes a walk of the index, which waits while guests are busy, so after a restart or a change of the share a sample stands in.

const (
	// maxRetired, with maxPlaced, makes the 20 images that `farm` lists.
	maxRetired = 16
	// A sample comes from so many pages of the index, and has about 50 pieces of a share in a row of 20.
	samplePages, samplePieces = 64, 1024
	// maxChecked pieces notice the loss of a sixteenth, which is what the cache evicts at a time, 98 times in 100.
	maxChecked = 64
)

var errNotCached = errors.New("not in the cache")

// Watch follows whether a set of pieces is on the disk, until it is closed.
type Watch interface {
	Whole() bool
	// Spare has the pieces evicted last.
	Spare(on bool)
	// Change drops the pieces whose keys do not stay, and adds others.
	Change(stays func(key uint64) bool, added []piece.Ref)
	Close()
}

// stock is what is known of an image's pieces in the cache.
type stock struct {
	sample  []piece.Name // nil until it is taken
	watch   *shareWatch  // on the index and a share; may be nil
	watched grid.Share
}

// shareWatch outlasts the watches that each pass makes anew, so that the share stays spared. It needs Placer.mu.
type shareWatch struct {
	Watch
	sparers int
}

func (w *shareWatch) replace(next Watch) {
	for range w.sparers {
		next.Spare(true)
	}
	w.Close()
	w.Watch = next
}

func (s stock) watches(share grid.Share) bool { return s.watch != nil && s.watched == share }

func (s stock) lost(share grid.Share) bool { return s.watches(share) && !s.watch.Whole() }

func (s stock) close() {
	if s.watch != nil {
		s.watch.Close()
	}
}

// Spare has an image's share evicted last, until it is released.
func (p *Placer) Spare(digest piece.Name) (release func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.placings, func(g *placing) bool { return g.Digest == digest && g.watch != nil })
	if i < 0 {
		return func() {}
	}
	watch := p.placings[i].watch
	watch.Spare(true)
	watch.sparers++
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		watch.Spare(false)
		watch.sparers--
	}
}

// Held names the images whose shares are still in the cache, though they have been displaced or await another pass.
func (p *Placer) Held() (names []string) {
	samples := map[Release][]piece.Name{}
	p.mu.Lock()
	for _, g := range slices.Concat(p.placings, p.retired) {
		switch share := p.shareOf(g.Digest); {
		case g.settled || len(g.waiters) > 0 || g.lost(share):
		case g.watches(share):
			names = append(names, g.Name)
		default:
			samples[g.Release] = g.sample
		}
	}
	p.mu.Unlock()
	for image, sample := range samples {
		if share, _, _ := p.Share(image.Digest); p.seemsHeld(sample, share) {
			names = append(names, image.Name)
		}
	}
	return names
}

func (p *Placer) seemsHeld(sample []piece.Name, share grid.Share) bool {
	held, checked := sample != nil, 0
	for i := 0; held && i < len(sample) && checked < maxChecked; i++ {
		if share.Holds(sample[i].Key()) {
			held, _ = p.Swarm.Kept(sample[i])
			checked++
		}
	}
	return held
}

// Watch has Held consider an image that an earlier run of the node may have placed.
func (p *Placer) Watch(r Release) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.ContainsFunc(slices.Concat(p.placings, p.retired), func(g *placing) bool { return g.Digest == r.Digest }) {
		p.retire(&placing{Release: r})
		p.interrupt()
	}
}

// retire needs mu.
func (p *Placer) retire(g *placing) {
	g.settled = false
	if len(p.retired) == maxRetired {
		p.retired[maxRetired-1].close()
	}
	p.retired = slices.Insert(p.retired[:min(len(p.retired), maxRetired-1)], 0, g)
}

// unretire returns the image's stock, if it has one. It needs mu.
func (p *Placer) unretire(digest piece.Name) (known stock) {
	if i := slices.IndexFunc(p.retired, func(g *placing) bool { return g.Digest == digest }); i >= 0 {
		known = p.retired[i].stock
		p.retired = slices.Delete(p.retired, i, i+1)
	}
	return known
}

// takeStockOfRetired covers the images that were displaced before their turn, as most are when the node starts.
func (p *Placer) takeStockOfRetired(ctx context.Context) {
	p.mu.Lock()
	retired := slices.Clone(p.retired)
	p.mu.Unlock()
	for _, g := range retired {
		p.takeSample(ctx, g)
		p.mu.Lock()
		known, share := g.stock, p.shareOf(g.Digest)
		p.mu.Unlock()
		if known.watches(share) || !p.seemsHeld(known.sample, share) {
			continue
		} else if change, ok := p.changeOfShare(ctx, g, share); ok {
			p.applyChange(g, change)
			continue
		}
		var refs []piece.Ref
		err := index.New(cached{p.Swarm}, g.Digest, g.Size).Walk(ctx, piece.Idle, func(page piece.Ref, _, _ int64) error {
			refs = append(refs, page)
			return p.Calm.Wait(ctx)
		}, func(e index.Entry) error {
			if share.Holds(e.Ref.Name.Key()) {
				refs = append(refs, e.Ref)
			}
			return nil
		})
		if err == nil || errors.Is(err, errNotCached) { // the page that is missing is among them
			p.watchShare(g, share, refs)
		}
	}
}

// watchShare replaces an image's watch, unless the image has been dropped meanwhile.
func (p *Placer) watchShare(g *placing, share grid.Share, refs []piece.Ref) {
	watch := p.WatchCache(refs)
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.Contains(p.placings, g) && !slices.Contains(p.retired, g) {
		watch.Close()
		return
	}
	if g.watch == nil {
		g.watch = &shareWatch{Watch: watch}
	} else {
		g.watch.replace(watch)
	}
	g.watched = share
}

// takeSample gives an image a sample, unless it has one or its index is not in the cache.
func (p *Placer) takeSample(ctx context.Context, g *placing) {
	p.mu.Lock()
	taken := g.sample != nil
	p.mu.Unlock()
	if taken {
		return
	}
	if sample, err := sampleOf(ctx, cached{p.Swarm}, g.Release); err == nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		g.sample = sample
	}
}

// sampleOf returns some of an image's pieces, in random order.
func sampleOf(ctx context.Context, source piece.Source, r Release) ([]piece.Name, error) {
	var pages, pieces []piece.Ref
	err := index.New(source, r.Digest, r.Size).Walk(ctx, piece.Idle, func(page piece.Ref, _, _ int64) error {
		pages = append(pages, page)
		return nil
	}, nil)
	if err != nil {
		return nil, err
	}
	for _, page := range draw(pages, samplePages) {
		stored, err := source.Get(ctx, page, piece.Need{Urgency: piece.Idle})
		if err != nil {
			return nil, err
		}
		pieces = append(pieces, index.LeafRefs(stored)...)
	}
	sample := []piece.Name{}
	for _, ref := range draw(pieces, samplePieces) {
		sample = append(sample, ref.Name)
	}
	return sample, nil
}

func draw(refs []piece.Ref, most int) []piece.Ref {
	rand.Shuffle(len(refs), func(i, j int) { refs[i], refs[j] = refs[j], refs[i] })
	return refs[:min(len(refs), most)]
}

// cached is the swarm without the network.
type cached struct{ Swarm }

func (s cached) Get(ctx context.Context, ref piece.Ref, need piece.Need) ([]byte, error) {
	if !s.Has(ref.Name) {
		return nil, errNotCached
	}
	return s.Swarm.Get(ctx, ref, need)
}
