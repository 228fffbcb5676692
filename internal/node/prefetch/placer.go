package prefetch

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/swarm/grid"
)

const (
	// maxPlaced is how many images a host keeps placed, besides those that someone is waiting for.
	maxPlaced = 4
	// placeAfter lets a boot that has just been attached begin, and a changing roster settle.
	placeAfter = time.Second
)

// ErrNoRoom means that a host's share of an image is larger than its cache can spare.
var ErrNoRoom = errors.New("the host's share of the image does not fit in a quarter of its cache, or on its disk: raise --cache-size or free some space")

var errDropped = errors.New("the origins no longer list the image")

// Release is an image to place.
type Release struct {
	Name   string
	Digest piece.Name
	Size   int64
}

// Placer fetches a host's share of some images, so that its row holds all of them. It does so as idle work.
type Placer struct {
	swarm Keeper
	room  int64
	log   *slog.Logger

	mu        sync.Mutex
	share     grid.Share
	placings  []*placing // the latest first
	interrupt func()     // ends the pass under way, or the wait after it
}

type placing struct {
	Release
	settled bool // it has been placed, or has not fitted, since the last change
	whole   bool // it fitted
	waiters []chan<- error
}

func (g *placing) settle(outcome error) {
	for _, waiter := range g.waiters {
		waiter <- outcome
	}
	g.settled, g.whole, g.waiters = true, outcome == nil, nil
}

// NewPlacer returns a placer with nothing to place.
func NewPlacer(swarm Keeper, cacheLimit int64, log *slog.Logger) *Placer {
	return &Placer{swarm: swarm, room: cacheLimit / 4, log: log, interrupt: func() {}}
}

// SetShare follows the roster.
func (p *Placer) SetShare(share grid.Share) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if share != p.share {
		p.share = share
		p.restart()
	}
}

// restart needs mu.
func (p *Placer) restart() {
	for _, g := range p.placings {
		g.settled = false
	}
	p.interrupt()
}

// Place has an image placed, ahead of earlier ones.
func (p *Placer) Place(r Release) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, known := p.moveToFront(r); !known {
		p.restart()
	}
}

// moveToFront needs mu.
func (p *Placer) moveToFront(r Release) (first *placing, known bool) {
	first = &placing{Release: r}
	var rest []*placing
	for _, g := range p.placings {
		if g.Digest == r.Digest {
			first, known = g, true
		} else if len(rest) < maxPlaced-1 || len(g.waiters) > 0 {
			rest = append(rest, g)
		}
	}
	p.placings = slices.Insert(rest, 0, first)
	return first, known
}

// Await places an image, checking it afresh if it was placed before, and returns when the host holds its share.
func (p *Placer) Await(ctx context.Context, r Release) error {
	done := make(chan error, 1)
	p.mu.Lock()
	g, _ := p.moveToFront(r)
	g.waiters = append(g.waiters, done)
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
	if i := slices.IndexFunc(p.placings, func(g *placing) bool { return g.Digest == digest }); i >= 0 {
		p.placings[i].settle(errDropped)
		p.placings = slices.Delete(p.placings, i, i+1)
		p.restart()
	}
}

// Pending names the images that are still being placed.
func (p *Placer) Pending() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	names := []string{}
	for _, g := range p.placings {
		if !g.settled {
			names = append(names, g.Name)
		}
	}
	return names
}

// Settled says, of each image that is not pending, whether the host holds all of its share.
func (p *Placer) Settled() map[string]bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	whole := map[string]bool{}
	for _, g := range p.placings {
		if g.settled {
			whole[g.Name] = g.whole
		}
	}
	return whole
}

// Run goes through all the images after each change, until ctx ends.
func (p *Placer) Run(ctx context.Context) {
	for ctx.Err() == nil {
		unchanged, interrupt := context.WithCancel(ctx)
		p.mu.Lock()
		p.interrupt = interrupt
		share, placings := p.share, slices.Clone(p.placings)
		p.mu.Unlock()
		for pause := placeAfter; retry.Sleep(unchanged, pause) && !p.placeAll(unchanged, share, placings); {
			pause = retryAfter
		}
		<-unchanged.Done()
		interrupt()
	}
}

// placeAll reports whether it has nothing to try again.
func (p *Placer) placeAll(ctx context.Context, share grid.Share, placings []*placing) (finished bool) {
	// The cache evicts up to a sixteenth at a time, and its files have tables, so it never holds all that there is room for.
	pass := pass{swarm: p.swarm, share: share, room: min(p.room, p.swarm.CacheRoom()*7/8), counted: map[uint64]bool{}}
	finished = true
	for _, g := range placings {
		start := time.Now()
		var lacked int64
		err := watchingCache(ctx, p.swarm, func(ctx context.Context) (err error) {
			lacked, err = pass.place(ctx, g.Release)
			return err
		})
		switch {
		case ctx.Err() != nil:
			return false
		case err == nil && lacked > 0:
			p.log.Info("placed", "image", g.Name, "bytes", lacked, "took", time.Since(start))
		case errors.Is(err, ErrNoRoom), errors.Is(err, ErrNotKept):
			p.log.Info("placed in part", "image", g.Name, "err", err)
		case err != nil:
			p.log.Warn("placing will be tried again", "image", g.Name, "err", err)
			finished = false
			if !errors.As(err, new(cacheError)) { // the swarm's troubles pass, so whoever waits goes on waiting
				continue
			}
		}
		p.settle(ctx, g, err)
	}
	return finished
}

func (p *Placer) settle(ctx context.Context, g *placing, outcome error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if ctx.Err() == nil { // or else something has changed
		g.settle(outcome)
	}
}

// pass places images within one allowance of the cache, in which a piece that they share counts once.
type pass struct {
	swarm   Keeper
	share   grid.Share
	room    int64
	counted map[uint64]bool
}

// place fetches an image's index and then the share. It returns the stored bytes that the host lacked.
func (p *pass) place(ctx context.Context, r Release) (lacked int64, err error) {
	var wanted []piece.Ref
	want := func(ref piece.Ref) error {
		if key := ref.Name.Key(); !p.counted[key] {
			if int64(ref.Size) > p.room {
				return ErrNoRoom
			}
			p.room, p.counted[key] = p.room-int64(ref.Size), true
		}
		if !p.swarm.Has(ref.Name) {
			lacked += int64(ref.Size)
		}
		wanted = append(wanted, ref)
		return nil
	}
	x := index.New(p.swarm, r.Digest, r.Size)
	err = x.Walk(ctx, piece.Idle, func(page piece.Ref, _, _ int64) error { return want(page) }, nil)
	if err == nil {
		err = getAll(ctx, p.swarm, wanted, piece.Idle)
	}
	if err == nil {
		err = x.Walk(ctx, piece.Idle, nil, func(e index.Entry) error {
			if p.share.Holds(e.Ref.Name.Key()) {
				return want(e.Ref)
			}
			return nil
		})
	}
	if err != nil && !errors.Is(err, ErrNoRoom) {
		return lacked, err
	}
	return lacked, cmp.Or(keep(ctx, p.swarm, wanted, piece.Idle), err) // even if not all of the share fits
}
