package boot

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"swarmboot/internal/disk/imagedisk"
	"swarmboot/internal/disk/resident"
	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/node/memory"
	"swarmboot/internal/node/prefetch"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/pressure"
	"swarmboot/internal/platform/refcount"
)

// Pieces is where guests' disks get their pieces: the swarm on a host, and the origins for a standalone node.
type Pieces interface {
	imagedisk.Pieces
	Has(name piece.Name) bool
	Cached(name piece.Name, buf []byte) ([]byte, bool)
}

// Images shares an index among the users of an image, and a prefetcher among those who also have the same plan.
type Images struct {
	source     Pieces
	swarm      prefetch.Swarm
	decoded    *resident.Set
	calm       *prefetch.Calm
	exchange   prefetch.Exchange
	pages      *index.Cache
	trails     *prefetch.Trails
	cacheLimit int64
	log        *slog.Logger

	mu          sync.Mutex
	indexes     refcount.Map[piece.Name, *index.Index]
	prefetchers refcount.Map[prefetcherKey, *prefetch.Image]
}

type prefetcherKey struct {
	digest, plan piece.Name
	pace         Pace
}

// Pace is how a user of an image wants it prefetched.
type Pace uint8

// The paces.
const (
	Never Pace = iota
	Idle       // as background work
	Eager
)

// NewImages returns a set with no image in use. exchange is nil if the host shares nothing that it learns.
func NewImages(source Pieces, swarm prefetch.Swarm, decoded *resident.Set, calm *prefetch.Calm, exchange prefetch.Exchange, budget memory.Budget, cacheLimit int64, log *slog.Logger) *Images {
	return &Images{source: source, swarm: swarm, decoded: decoded, calm: calm, exchange: exchange, cacheLimit: cacheLimit, log: log,
		pages: index.NewCache(budget.Pages()), trails: prefetch.NewTrails(budget.Trails()),
		indexes: refcount.Map[piece.Name, *index.Index]{}, prefetchers: refcount.Map[prefetcherKey, *prefetch.Image]{}}
}

// ImageUse is one user's hold on an image.
type ImageUse struct {
	Index    *index.Index
	Prefetch *prefetch.Image // nil unless asked for
	Release  func()
}

// Use holds an image until the result's Release. It never waits for the network.
func (s *Images) Use(image originclient.Image, pace Pace) ImageUse {
	s.mu.Lock()
	defer s.mu.Unlock()
	var use ImageUse
	key, prefetched := prefetcherKey{image.Digest, image.Plan.Name, pace}, pace != Never
	use.Index = s.indexes.Take(image.Digest, func() *index.Index { return s.pages.Index(s.source, image.Digest, image.Size) })
	if prefetched {
		use.Prefetch = s.prefetchers.Take(key, func() *prefetch.Image {
			return prefetch.New(prefetch.Config{
				Swarm: s.swarm, Decode: s.decoded.Expect, Index: use.Index, Plan: image.Plan, Idle: pace == Idle, Log: s.log,
				CacheLimit: s.cacheLimit, OnRead: s.calm.Read, Starved: pressure.Starved, Trails: s.trails, Exchange: s.exchange,
			})
		})
	}
	use.Release = func() {
		s.mu.Lock()
		unused := s.indexes.Drop(image.Digest)
		last := prefetched && s.prefetchers.Drop(key)
		s.mu.Unlock()
		if last {
			use.Prefetch.Close()
		}
		if unused {
			use.Index.Forget()
		}
	}
	return use
}

// Unused reports whether every Use has been released.
func (s *Images) Unused() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.indexes)+len(s.prefetchers) == 0
}

// waitedFor is the swarm as a guest's disk sees it. Only reads that cannot be served at once call Get.
type waitedFor struct {
	Pieces
	calm     *prefetch.Calm
	prefetch *prefetch.Image // nil for a kept disk
}

func (s waitedFor) striped(ref piece.Ref) piece.Ref {
	if s.prefetch == nil {
		return ref
	}
	return s.prefetch.Striped(ref)
}

// Order changes refs.
func (s waitedFor) Order(refs []piece.Ref, need piece.Need) (end func()) {
	orderer, ok := s.Pieces.(piece.Orderer)
	if !ok {
		return func() {}
	}
	for i, ref := range refs {
		refs[i] = s.striped(ref)
	}
	return orderer.Order(refs, need)
}

func (s waitedFor) Get(ctx context.Context, ref piece.Ref, need piece.Need) ([]byte, error) {
	start := time.Now()
	stored, err := s.Pieces.Get(ctx, s.striped(ref), need)
	s.calm.Waited(time.Since(start))
	return stored, err
}
