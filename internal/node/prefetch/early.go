package prefetch

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
	"swarmboot/internal/swarm/grid"
)

const (
	pageReaders  = 8
	pagePatience = 2 * time.Second
	queuedPages  = 1024
	// Publishes that may never finish, or that no guest here will boot, get an eighth of the cache in this time.
	allowancePeriod = 10 * time.Minute
)

// EarlyConfig describes a host.
type EarlyConfig struct {
	Swarm  Swarm
	Decode func(refs []piece.Ref, u piece.Urgency) (missing []piece.Ref)
	// WasRead reports whether the host's guests have lately read a piece.
	WasRead    func(piece.Name) bool
	Share      func() grid.Share
	CacheLimit int64
}

// Early fetches a release's changes while the rest of it is still being published. There is no plan yet,
// so it guesses as an inherited plan will: a piece that guests have read brings the new ones that touch it.
type Early struct {
	EarlyConfig
	pages     chan newPage
	allowance *rate.Limiter // of stored bytes
}

type newPage struct {
	ref   piece.Ref
	isNew func(i int) bool
}

// NewEarly returns an Early that waits for Run.
func NewEarly(c EarlyConfig) *Early {
	bytes := int(c.CacheLimit / 8)
	return &Early{c, make(chan newPage, queuedPages), rate.NewLimiter(rate.Limit(float64(bytes)/allowancePeriod.Seconds()), bytes)}
}

// Hear takes an index page, and which of its pieces are new. It never waits.
func (e *Early) Hear(page piece.Ref, isNew func(i int) bool) {
	select {
	case e.pages <- newPage{page, isNew}:
	default:
	}
}

// Run returns when ctx ends.
func (e *Early) Run(ctx context.Context) {
	var readers sync.WaitGroup
	for range pageReaders {
		readers.Go(func() {
			for {
				select {
				case page := <-e.pages:
					e.fetch(ctx, page)
				case <-ctx.Done():
					return
				}
			}
		})
	}
	readers.Wait()
}

func (e *Early) fetch(ctx context.Context, page newPage) {
	ctx, cancel := context.WithTimeout(ctx, pagePatience)
	defer cancel()
	if !e.allowance.AllowN(time.Now(), int(page.ref.Size)) {
		return
	}
	stored, err := e.Swarm.Get(ctx, page.ref, piece.Need{Urgency: piece.Bulk})
	if err != nil {
		return // the finished release will be warmed in the usual way
	}
	hot, share := e.choose(index.LeafRefs(stored), page.isNew)
	// Guesses expire, as do the pieces that an origin serves ahead of its store.
	e.Swarm.Prefetch(piece.Guess, e.Decode(e.afford(hot), piece.Bulk), piece.Bulk)
	e.Swarm.Prefetch(piece.Guess, e.afford(share), piece.Idle)
}

// choose returns the new pieces that guests will probably read, and this host's share of the other new ones.
// A host that holds none of a page's older pieces has no part in that image.
func (e *Early) choose(refs []piece.Ref, isNew func(i int) bool) (hot, share []piece.Ref) {
	isHot, related := make([]bool, len(refs)), false
	for i, ref := range refs {
		if isNew(i) {
			continue
		}
		if related = related || e.Swarm.Has(ref.Name); !e.WasRead(ref.Name) {
			continue
		}
		for _, step := range []int{-1, 1} {
			for at := i + step; at >= max(0, i-profile.GuessedRun) && at < min(len(refs), i+1+profile.GuessedRun) && isNew(at); at += step {
				isHot[at] = true
			}
		}
	}
	own := e.Share()
	for i, ref := range refs {
		if isHot[i] {
			hot = append(hot, ref)
		} else if related && isNew(i) && own.Holds(ref.Name.Key()) {
			share = append(share, ref)
		}
	}
	return hot, share
}

// afford returns the pieces that the host lacks, as far as the allowance goes.
func (e *Early) afford(refs []piece.Ref) []piece.Ref {
	now := time.Now()
	return slices.DeleteFunc(refs, func(ref piece.Ref) bool { return e.Swarm.Has(ref.Name) || !e.allowance.AllowN(now, int(ref.Size)) })
}
