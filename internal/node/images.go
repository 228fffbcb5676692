package node

import (
	"log/slog"
	"sync"

	"swarmboot/internal/disk/imagedisk"
	"swarmboot/internal/disk/resident"
	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/node/memory"
	"swarmboot/internal/node/prefetch"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/pressure"
)

// pieces is where guests' disks get their pieces: the swarm on a host, and the origins for a Standalone.
type pieces interface {
	imagedisk.Pieces
	Has(name piece.Name) bool
	Cached(name piece.Name, buf []byte) ([]byte, bool)
}

// images shares an index among the users of an image, and a prefetcher among those who also have the same plan.
type images struct {
	source     piece.Source // of index pages
	swarm      prefetch.Swarm
	decoded    *resident.Set
	calm       *prefetch.Calm
	exchange   prefetch.Exchange
	pages      *index.Cache
	trails     *prefetch.Trails
	cacheLimit int64
	log        *slog.Logger

	mu          sync.Mutex
	indexes     shared[piece.Name, *index.Index]
	prefetchers shared[prefetcherKey, *prefetch.Image]
}

type prefetcherKey struct {
	digest, plan piece.Name
	pace         pace
}

// pace is how a user of an image wants it prefetched.
type pace uint8

const (
	never pace = iota
	idle       // as background work
	eager
)

func newImages(source piece.Source, swarm prefetch.Swarm, decoded *resident.Set, calm *prefetch.Calm, exchange prefetch.Exchange, budget memory.Budget, cacheLimit int64, log *slog.Logger) *images {
	return &images{source: source, swarm: swarm, decoded: decoded, calm: calm, exchange: exchange, cacheLimit: cacheLimit, log: log,
		pages: index.NewCache(budget.Pages()), trails: prefetch.NewTrails(budget.Trails()),
		indexes: shared[piece.Name, *index.Index]{}, prefetchers: shared[prefetcherKey, *prefetch.Image]{}}
}

type imageUse struct {
	index    *index.Index
	prefetch *prefetch.Image // nil unless asked for
	release  func()
}

// use never waits for the network.
func (s *images) use(image originapi.Image, pace pace) imageUse {
	s.mu.Lock()
	defer s.mu.Unlock()
	var use imageUse
	key, prefetched := prefetcherKey{image.Digest, image.Plan.Name, pace}, pace != never
	use.index = s.indexes.take(image.Digest, func() *index.Index { return s.pages.Index(s.source, image.Digest, image.Size) })
	if prefetched {
		use.prefetch = s.prefetchers.take(key, func() *prefetch.Image {
			return prefetch.New(prefetch.Config{
				Swarm: s.swarm, Decode: s.decoded.Expect, Index: use.index, Plan: image.Plan, Idle: pace == idle, Log: s.log,
				CacheLimit: s.cacheLimit, OnRead: s.calm.Read, Starved: pressure.Starved, Trails: s.trails, Exchange: s.exchange,
			})
		})
	}
	use.release = func() {
		s.mu.Lock()
		unused := s.indexes.drop(image.Digest)
		last := prefetched && s.prefetchers.drop(key)
		s.mu.Unlock()
		if last {
			use.prefetch.Close()
		}
		if unused {
			use.index.Forget()
		}
	}
	return use
}

// shared holds values for as long as they have users.
type shared[K comparable, V any] map[K]*sharedValue[V]

type sharedValue[V any] struct {
	value V
	users int
}

func (s shared[K, V]) take(key K, create func() V) V {
	if s[key] == nil {
		s[key] = &sharedValue[V]{value: create()}
	}
	s[key].users++
	return s[key].value
}

// drop reports whether that was the last user.
func (s shared[K, V]) drop(key K) bool {
	s[key].users--
	if s[key].users > 0 {
		return false
	}
	delete(s, key)
	return true
}
