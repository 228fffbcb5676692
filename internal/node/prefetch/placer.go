package prefetch

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/swarm/grid"
)

const (
	// maxPlaced is how many images a host keeps placed, besides those that someone is waiting for.
	// Their shares all come out of one quarter of the cache.
	maxPlaced = 4
	// rosterSettles is how long a new share must stand before it is fetched. While hosts pour in, each roster gives another.
	rosterSettles = time.Second
)

var errDropped = errors.New("the origins no longer list the image")

// Release is an image to place.
type Release struct {
	Name   string
	Digest piece.Name
	Size   int64
}

// PlacerConfig describes a host.
type PlacerConfig struct {
	Swarm      DurableSwarm
	CacheLimit int64
	Calm       *Calm
	// Plan returns the head of an image's latest plan, or zero.
	Plan func(context.Context, Release) piece.Ref
	// Removed, if set, reports whether the origins have given an image up. It is asked of one that could not be fetched.
	Removed func(context.Context, Release) bool
	// Decode is as in Config, and WasRead reports whether the host's guests have lately read a piece.
	Decode  func(refs []piece.Ref, u piece.Urgency) []piece.Ref
	WasRead func(piece.Name) bool
	// IsRoot reports whether the host is the one that fetches a piece from the origins.
	IsRoot func(key uint64) bool
	// OnPlaced hears that the host has enough of a share, or of an upload, for its row to look for pieces where they are placed.
	OnPlaced func()
	// InUse reports whether the host has ever booted or warmed an image.
	InUse func() bool
	// Capped means that idle work has a rate limit, which nothing that the placer fetches may escape.
	Capped bool
	// WatchCache follows whether some pieces are on the disk.
	WatchCache func([]piece.Ref) Watch
	// FillLimit bounds the images that the host holds whole, besides the cache's own room.
	FillLimit int64
	// MaxPieces is how many pieces the cache has the memory to list. 0 is no bound.
	MaxPieces int
	Log       *slog.Logger
}

// Placer puts images on a host before guests read them, all as idle work. First it fetches the host's share of each,
// so that the row holds them. Then it fetches what earlier boots read, and last the rest of those that fit.
type Placer struct {
	PlacerConfig
	uploads uploads
	batches atomic.Int64 // of pieces, fetched

	mu        sync.Mutex // guards the rest, and all of a placing but its Release; never held while the swarm is called, but for a Watch
	share     grid.Share
	even      map[piece.Name]bool // the images of which the host places its evened share
	sharedAt  time.Time           // when the share last changed
	placings  []*placing          // the latest first
	retired   []*placing          // displaced by later ones, the latest first
	interrupt func()              // ends the pass under way, or the wait after it
	passIsDue bool                // more has changed than the shares
}

type placing struct {
	Release
	ordered time.Time      // when the latest order for it came, if any has
	told    bool           // somebody asked for it, so it stays whatever its use
	settled bool           // its share has been placed, or has failed, since the last change
	whole   bool           // it has not failed
	fits    bool           // the host is to hold all of it
	filling bool           // and more than the share is still to come
	waiters []chan<- error // each has room for its one outcome
	stock
}

func (g *placing) settle(outcome error) {
	for _, waiter := range g.waiters {
		waiter <- outcome
	}
	g.settled, g.whole, g.waiters = true, outcome == nil, nil
}

// NewPlacer returns a placer with nothing to place.
func NewPlacer(c PlacerConfig) *Placer {
	return &Placer{PlacerConfig: c, interrupt: func() {}, even: map[piece.Name]bool{},
		uploads: uploads{bulk: make(chan Leaf, queuedLeaves), idle: make(chan Leaf, queuedLeaves), hotTag: tags.Add(1)}}
}

// SetShare follows the roster.
func (p *Placer) SetShare(share grid.Share) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if share != p.share {
		p.share, p.sharedAt = share, time.Now()
		p.unsettle()
	}
}

// SetEven says whether the host's share of an image is grid.Share.Evened.
func (p *Placer) SetEven(digest piece.Name, even bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	before := p.shareOf(digest)
	delete(p.even, digest)
	if even {
		p.even[digest] = true
	}
	if p.shareOf(digest) != before {
		p.unsettle()
	}
}

// Evened lists the images for which SetEven is on.
func (p *Placer) Evened() []piece.Name {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Collect(maps.Keys(p.even))
}

// shareOf needs mu.
func (p *Placer) shareOf(digest piece.Name) grid.Share {
	if p.even[digest] {
		return p.share.Evened()
	}
	return p.share
}

// restart has every image checked afresh. It needs mu.
func (p *Placer) restart() {
	p.passIsDue = true
	p.unsettle()
}

// unsettle follows a change of shares. It needs mu.
func (p *Placer) unsettle() {
	for _, g := range p.placings {
		g.settled = false
	}
	p.interrupt()
}

// Place has an image placed, ahead of earlier ones, until it is demoted.
func (p *Placer) Place(r Release) { p.place(r, time.Time{}, false) }

// PlaceOrdered is Place for an image that somebody asked for, which cannot be demoted.
// came is the time of the farm's order, or zero. Its image must not take the room of a later order's.
func (p *Placer) PlaceOrdered(r Release, came time.Time) { p.place(r, came, true) }

// Demote stops placing an image that is no longer used enough, unless somebody asked for it. What was fetched stays until it is evicted.
func (p *Placer) Demote(digest piece.Name) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if i := slices.IndexFunc(p.placings, func(g *placing) bool { return g.Digest == digest && !g.told }); i >= 0 {
		p.retire(p.placings[i])
		p.placings = slices.Delete(p.placings, i, i+1)
		p.restart()
	}
}

func (p *Placer) place(r Release, came time.Time, told bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	g, known := p.moveUp(r, came)
	g.told = g.told || told
	if !known || told && !g.settled { // an early image is ordered again when its upload ends
		p.restart()
	}
}

// moveUp puts an image first, or just behind those that were ordered later. It needs mu.
func (p *Placer) moveUp(r Release, came time.Time) (moved *placing, known bool) {
	moved = &placing{Release: r, stock: p.unretire(r.Digest)}
	var rest []*placing
	at := 0
	for _, g := range p.placings {
		switch {
		case g.Digest == r.Digest:
			moved, known = g, true
		case len(rest) < maxPlaced-1 || len(g.waiters) > 0:
			rest = append(rest, g)
			if !known && !came.IsZero() && g.ordered.After(came) {
				at = len(rest)
			}
		default:
			p.retire(g)
		}
	}
	if came.After(moved.ordered) {
		moved.ordered = came
	}
	p.placings = slices.Insert(rest, at, moved)
	return moved, known
}

// Await places an image, checking it afresh if it was placed before, and returns when the host holds its share.
func (p *Placer) Await(ctx context.Context, r Release) error {
	return p.AwaitOrdered(ctx, r, time.Time{})
}

// AwaitOrdered is to Await as PlaceOrdered is to Place.
func (p *Placer) AwaitOrdered(ctx context.Context, r Release, came time.Time) error {
	done := make(chan error, 1)
	p.mu.Lock()
	g, _ := p.moveUp(r, came)
	g.told, g.waiters = true, append(g.waiters, done)
	p.restart()
	p.mu.Unlock()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		p.mu.Lock()
		defer p.mu.Unlock()
		g.waiters = slices.DeleteFunc(g.waiters, func(w chan<- error) bool { return w == done })
		return ctx.Err()
	}
}

// Drop stops placing an image.
func (p *Placer) Drop(digest piece.Name) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unretire(digest).close()
	delete(p.even, digest)
	if i := slices.IndexFunc(p.placings, func(g *placing) bool { return g.Digest == digest }); i >= 0 {
		p.placings[i].settle(errDropped)
		p.placings[i].close()
		p.placings = slices.Delete(p.placings, i, i+1)
		p.restart()
	}
}

// Digests lists the images that are placed, or being placed.
func (p *Placer) Digests() (digests []piece.Name) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, g := range p.placings {
		digests = append(digests, g.Digest)
	}
	return digests
}

// Share returns the host's share, and whether it has yet to be fetched for an image, or could not be, or will not be.
func (p *Placer) Share(digest piece.Name) (share grid.Share, pending, failed bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.placings, func(g *placing) bool { return g.Digest == digest })
	if i < 0 {
		return p.shareOf(digest), false, true
	}
	return p.shareOf(digest), !p.placings[i].settled, p.placings[i].settled && !p.placings[i].whole
}

// Lost reports whether part of an image's share has left the cache since it was last placed.
func (p *Placer) Lost(digest piece.Name) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(slices.Concat(p.placings, p.retired), func(g *placing) bool { return g.Digest == digest && g.lost(p.shareOf(digest)) })
}

// Progress grows for as long as the placer gets the pieces that it lacks.
func (p *Placer) Progress() int64 { return p.batches.Load() }

// Pending names the images whose shares are still being placed.
func (p *Placer) Pending() []string { return p.names(func(g *placing) bool { return !g.settled }) }

// Filling reports whether an image's share is placed, and more of it is being fetched.
func (p *Placer) Filling(digest piece.Name) bool {
	return len(p.names(func(g *placing) bool { return g.Digest == digest && g.settled && g.filling })) > 0
}

// Unfinished names the images of which anything is still to be fetched.
func (p *Placer) Unfinished() []string {
	return p.names(func(g *placing) bool { return !g.settled || g.filling })
}

func (p *Placer) names(match func(*placing) bool) []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	names := []string{}
	for _, g := range p.placings {
		if match(g) {
			names = append(names, g.Name)
		}
	}
	return names
}

// Settled says, of each image that is not pending, whether all of its share could be placed. It leaves out those that have lost some since.
func (p *Placer) Settled() map[string]bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	whole := map[string]bool{}
	for _, g := range p.placings {
		if g.settled && (!g.whole || !g.lost(p.shareOf(g.Digest))) {
			whole[g.Name] = g.whole
		}
	}
	return whole
}

// Run goes through all the images after each change, and follows uploads, until ctx ends.
func (p *Placer) Run(ctx context.Context) {
	var readers sync.WaitGroup
	defer readers.Wait()
	for range leafReaders {
		readers.Go(func() { p.followUploads(ctx, p.uploads.bulk, piece.Bulk) })
		readers.Go(func() { p.followUploads(ctx, p.uploads.idle, piece.Idle) })
	}
	var use *shareUse // nil while a pass is due
	for ctx.Err() == nil {
		unchanged, interrupt := context.WithCancel(ctx)
		p.mu.Lock()
		p.interrupt = interrupt
		placings, pause := slices.Clone(p.placings), rosterSettles-time.Since(p.sharedAt)
		if p.passIsDue {
			use, p.passIsDue = nil, false
		}
		p.mu.Unlock()
		for finished := false; !finished && retry.Sleep(unchanged, pause) && p.Calm.Wait(unchanged) == nil; pause = retryAfter {
			finished = use != nil && (p.reshareAll(unchanged, placings, use) || unchanged.Err() != nil)
			if !finished {
				use, finished = p.placeAll(unchanged, placings)
			}
		}
		<-unchanged.Done()
		interrupt()
	}
}

// placeAll reports whether it has nothing to try again. If it has also placed every share, it says what they take.
func (p *Placer) placeAll(ctx context.Context, placings []*placing) (_ *shareUse, finished bool) {
	pass, found := newPass(&p.PlacerConfig, &p.batches), make([]survey, len(placings))
	room, whole := shareUse{pass.shareRoom, pass.sharePieces}, true
	finished = true
	for i, g := range placings {
		start := time.Now()
		share, _, _ := p.Share(g.Digest)
		var placed []piece.Ref
		err := watchingCache(ctx, p.Swarm, func(ctx context.Context) (err error) {
			found[i], placed, err = pass.placeShare(ctx, g.Release, share)
			return err
		})
		if !p.judge(ctx, "placed", g, found[i].lackedShare, start, err) {
			finished, found[i] = false, survey{}
			if ctx.Err() == nil && p.Removed != nil && p.Removed(ctx, g.Release) {
				p.Drop(g.Digest)
			}
		}
		if err == nil {
			p.watchShare(g, share, placed)
		}
		whole = whole && err == nil
		if !share.InService() || errors.Is(err, ErrNotKept) { // a drained host will boot nothing more
			found[i] = survey{}
		}
		if err == nil || errors.Is(err, ErrNoRoom) || errors.As(err, new(cacheError)) { // the swarm's troubles pass, so those are waited out
			p.takeSample(ctx, g)
			p.update(ctx, func() {
				g.settle(err)
				g.fits, g.filling = found[i].fits, found[i].lackedRest > 0
			})
		}
	}
	p.takeStockOfRetired(ctx)
	pass.counted = nil // it is large, and filling takes minutes
	for i, g := range placings {
		if found[i].lackedRest > 0 {
			finished = p.placeRest(ctx, pass, g, found[i], i == 0) && finished
		}
	}
	if !finished || !whole {
		return nil, finished
	}
	return &shareUse{room.bytes - pass.shareRoom, room.pieces - pass.sharePieces}, true
}

// placeRest reports whether it has nothing to try again. An image that does not fit gets what earlier boots read, if it is the latest.
func (p *Placer) placeRest(ctx context.Context, pass *pass, g *placing, found survey, latest bool) (finished bool) {
	start := time.Now()
	err := watchingCache(ctx, p.Swarm, func(ctx context.Context) error {
		if latest {
			if err := pass.fetchKnown(ctx, g.Release); err != nil && ctx.Err() == nil { // filling needs no plan
				p.Log.Info("placing without a plan", "image", g.Name, "err", err)
			}
		}
		if !found.fits {
			found.lackedRest = 0
			return nil
		}
		return pass.fill(ctx, g.Release)
	})
	finished = p.judge(ctx, "filled", g, found.lackedRest, start, err)
	p.update(ctx, func() { g.filling = !finished })
	return finished
}

// judge logs how a step ended, and reports whether that is final.
func (p *Placer) judge(ctx context.Context, step string, g *placing, bytes int64, start time.Time, err error) (final bool) {
	switch {
	case ctx.Err() != nil:
		return false
	case err == nil && bytes > 0:
		p.Log.Info(step, "image", g.Name, "bytes", bytes, "took", time.Since(start))
	case errors.Is(err, ErrNoRoom), errors.Is(err, ErrNotKept):
		p.Log.Info(step+" in part", "image", g.Name, "err", err)
	case err != nil:
		p.Log.Warn("placing will be tried again", "image", g.Name, "err", err)
		return false
	}
	return true
}

// update changes a placing, unless something has changed since the pass began.
func (p *Placer) update(ctx context.Context, change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if ctx.Err() == nil {
		change()
	}
}
