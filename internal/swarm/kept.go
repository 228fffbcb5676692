package swarm

import (
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/cache"
	"swarmboot/internal/swarm/grid"
)

// Kept reports whether the cache lists a piece, and whether that would outlast a power loss.
func (s *Swarm) Kept(name piece.Name) (listed, durable bool) { return s.cache.Kept(name) }

// CacheRoom is the most that the cache can hold now.
func (s *Swarm) CacheRoom() int64 { return s.cache.Room() }

// CacheFault tells a caller who asks again and again that the cache's disk has stopped working.
func (s *Swarm) CacheFault(since time.Time) error { return s.cache.Fault(since) }

// Renew is Has, and has the cache keep the piece as if it had just been read.
func (s *Swarm) Renew(name piece.Name) bool { return s.cache.Renew(name) }

// WatchCache follows whether some pieces are on the disk.
func (s *Swarm) WatchCache(refs []piece.Ref) *cache.Watch { return s.cache.Watch(refs) }

// SpareInCache has some pieces evicted last, until it is released.
func (s *Swarm) SpareInCache(refs []piece.Ref) (release func()) { return s.cache.Spare(refs) }

// IsRoot reports whether this host is the one that fetches a key's piece from the origins for the others.
func (s *Swarm) IsRoot(key uint64) bool {
	rank, _ := s.View().Route(nil, key)
	return rank == grid.Root
}
