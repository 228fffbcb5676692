package prefetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
	"swarmboot/internal/platform/retry"
)

// A plan is of use only early in a boot, so it gets a few quick tries.
const planTries, retryPlanAfter = 3, time.Second

// Swarm is what prefetch needs of the swarm.
type Swarm interface {
	piece.Source
	// Prefetch queues pieces, first in first out at each urgency. It never blocks, skips what is
	// held or in flight, promotes what is queued, and does not keep refs.
	Prefetch(tag uint64, refs []piece.Ref, u piece.Urgency)
	// Forget drops the prefetches still queued under tag.
	Forget(tag uint64)
	Has(name piece.Name) bool
	// Distance is the least time that a piece takes to come from an origin.
	Distance() time.Duration
}

// Config describes an image on a host.
type Config struct {
	Swarm Swarm
	// Decode, if set, hears of the pieces that guests will probably read, so that it can have them ready.
	// It returns those that must first be fetched.
	Decode func(refs []piece.Ref, u piece.Urgency) []piece.Ref
	Index  *index.Index
	// Plan is the plan's head, or zero if there is none.
	Plan piece.Ref
	// Exchange, if set, lets the host learn what the plan lacks from other hosts' guests.
	Exchange Exchange
	// CacheLimit is the cache's size in bytes.
	CacheLimit int64
	// Idle is for an Image that only warms, as background work, which heeds the swarm's rate cap.
	Idle bool
	// OnRead, if set, hears that a guest has read so many new pieces, and whether it is booting on a host that Starved says is so.
	OnRead  func(pieces int, bootIsStarved bool)
	Starved func() bool
	// Trails is shared with the host's other images. If nil, only each guest's own limit holds.
	Trails *Trails
	Log    *slog.Logger
}

// tags are unique in the process, because images and guests share one swarm.
var tags atomic.Uint64

// Image prefetches one image for all its guests on this host.
type Image struct {
	Config
	tag     uint64
	ctx     context.Context // ends with Close
	stop    context.CancelFunc
	workers sync.WaitGroup

	guide   atomic.Pointer[guide] // nil until the plan arrives
	cramped atomic.Bool           // the hot set is over three quarters of the cache; set before guide
	planned chan struct{}         // closed once guide or planErr is set, or at once without a plan
	planErr error                 // read only after that

	unreported *unreported
	runs       atomic.Pointer[runs] // of the live profile; nil until an origin has answered

	inUse, attached chan struct{} // each holds a token once a guest has attached

	bulkMu   sync.Mutex   // guards the next two, and keeps the batches in order
	bulkNext int          // the hot pieces before this one have been queued
	bulkSize int64        // their stored bytes
	bulkDue  atomic.Int64 // a guest that has read this many stored bytes releases more
}

// New starts prefetching an image.
func New(c Config) *Image {
	c.Log = cmp.Or(c.Log, slog.Default())
	c.Trails = cmp.Or(c.Trails, NewTrails(math.MaxInt64))
	if c.Decode == nil {
		c.Decode = func(refs []piece.Ref, _ piece.Urgency) []piece.Ref { return refs }
	}
	ctx, stop := context.WithCancel(context.Background())
	m := &Image{Config: c, tag: tags.Add(1), ctx: ctx, stop: stop, planned: make(chan struct{}), inUse: make(chan struct{}, 1), attached: make(chan struct{}, 1)}
	m.unreported = newUnreported()
	if c.Exchange != nil {
		m.workers.Go(func() { m.learn(ctx) })
	}
	m.workers.Go(func() {
		m.planErr = m.loadPlan(ctx)
		close(m.planned)
		if m.planErr != nil && ctx.Err() == nil {
			m.Log.Warn("prefetching without a plan", "image", m.Index.Digest(), "err", m.planErr)
		}
		if m.planErr != nil && !errors.Is(m.planErr, profile.ErrBadPlan) {
			m.workers.Go(func() { m.seekPlanForLaterGuests(ctx) })
		}
		m.background(ctx)
	})
	return m
}

// Close stops prefetching. Close the guests first.
func (m *Image) Close() {
	m.stop()
	m.workers.Wait()
	m.Swarm.Forget(m.tag)
}

// Striped gives a piece the stripe that the plan has for it, if any, so that every host asks for it the same way.
func (m *Image) Striped(ref piece.Ref) piece.Ref {
	if g := m.guide.Load(); g != nil {
		if place, planned := g.places[ref.Name.Key()]; planned {
			ref.Stripe = g.order[place].Stripe
		}
	}
	return ref
}

// lead is how far, in stored bytes, prefetch may run ahead of a guest.
// Where the hot set does not fit, the host's share takes most of the cache, and a longer lead is evicted before it is read.
func (m *Image) lead() int64 {
	if m.cramped.Load() {
		return m.CacheLimit / 32
	}
	return m.CacheLimit / 4
}

func (m *Image) loadPlan(ctx context.Context) error {
	if m.Plan == (piece.Ref{}) {
		return nil
	}
	for attempt := 1; ; attempt++ {
		err := m.fetchPlan(ctx)
		if err == nil || attempt == planTries || errors.Is(err, profile.ErrBadPlan) || !retry.Sleep(ctx, retryPlanAfter) {
			return err
		}
	}
}

func (m *Image) seekPlanForLaterGuests(ctx context.Context) {
	for m.guide.Load() == nil {
		select {
		case <-m.attached:
			_ = m.fetchPlan(ctx) // the next guest tries again
		case <-ctx.Done():
			return
		}
	}
}

func (m *Image) fetchPlan(ctx context.Context) error {
	head, err := profile.FetchHead(ctx, m.Swarm, m.Plan)
	if err != nil {
		return err
	}
	m.Swarm.Prefetch(m.tag, head.Pages, piece.Soon)
	if !m.Idle {
		m.Swarm.Prefetch(m.tag, within(head.First, m.lead()), piece.Bulk)
	}
	plan, err := head.FetchPlan(ctx, m.Swarm)
	if err != nil {
		return err
	}
	g := newGuide(plan)
	m.cramped.Store(storedSize(g.hot) > m.CacheLimit/4*3)
	if m.guide.CompareAndSwap(nil, g) && !m.Idle {
		m.releaseBulk(g, 0)
	}
	return nil
}

// releaseBulk queues as much of the hot set as a guest that has read so many stored bytes allows.
// A cramped cache gets none, since guests do not keep to its order closely enough: see journal/small-caches-and-slow-disks.md.
func (m *Image) releaseBulk(g *guide, read int64) {
	if m.cramped.Load() {
		m.bulkDue.Store(math.MaxInt64)
		return
	}
	m.bulkMu.Lock()
	defer m.bulkMu.Unlock()
	batch := within(g.hot[m.bulkNext:], read+m.lead()-m.bulkSize)
	m.bulkNext, m.bulkSize = m.bulkNext+len(batch), m.bulkSize+storedSize(batch)
	if len(batch) > 0 {
		m.Swarm.Prefetch(m.tag, batch, piece.Bulk)
	}
	m.bulkDue.Store(read + m.lead()/8)
	if m.bulkNext == len(g.hot) {
		m.bulkDue.Store(math.MaxInt64)
	}
}

// Warm fetches the plan's hot set, or as much of it as fits in half of the cache. It returns the whole set, for a caller
// that must answer for it to pass to KeepHot. Without a plan there is nothing to wait for.
func (m *Image) Warm(ctx context.Context) ([]piece.Ref, error) {
	select {
	case <-m.planned:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if m.planErr != nil && m.guide.Load() == nil { // it may have been sought in an outage that is over
		if err := m.fetchPlan(ctx); err != nil {
			return nil, err
		}
	}
	g := m.guide.Load()
	if g == nil {
		return nil, nil
	}
	hot, urgency := within(g.hot, m.CacheLimit/2), piece.Bulk
	m.Decode(hot, piece.Bulk)
	if m.Idle {
		urgency = piece.Idle
	}
	if err := getAll(ctx, m.Swarm, hot, urgency); err != nil {
		return nil, fmt.Errorf("warming the image: %w", err)
	}
	return g.hot, nil
}

// within returns the longest prefix of refs that takes at most budget stored bytes.
func within(refs []piece.Ref, budget int64) []piece.Ref {
	for i, ref := range refs {
		budget -= int64(ref.Size)
		if budget < 0 {
			return refs[:i]
		}
	}
	return refs
}

func storedSize(refs []piece.Ref) (size int64) {
	for _, ref := range refs {
		size += int64(ref.Size)
	}
	return size
}
