package node

import (
	"swarmboot/internal/disk/resident"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/node/memory"
	"swarmboot/internal/platform/goruntime"
	"swarmboot/internal/platform/pressure"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/swarm/cache"
)

// divideMemory starts the set of decoded pieces, and returns the settings of a cache that shares the budget with it.
func (n *Node) divideMemory() cache.Config {
	budget := n.config.Memory
	n.memory = memory.NewAllocator(budget)
	n.decoded = resident.New(resident.Config{
		Max: int64(budget), Limit: n.memory.Decoded, Slabs: &n.memory.Slabs, Affords: affordsDecoding,
		Has:  func(name piece.Name) bool { return n.pieces.Has(name) },
		Read: func(name piece.Name, buf []byte) ([]byte, bool) { return n.pieces.Cached(name, buf) },
	})
	n.onClose(func() error { n.decoded.Close(); return nil })
	goruntime.FollowCollections(n.ctx, n.decoded.HeedLimit) // each may raise what the heap can reach
	n.tasks.Go(func() { n.memory.Run(n.ctx, n.decoded) })
	return cache.Config{
		FS: vfs.OS, Dir: n.path("cache"), Limit: n.config.CacheLimit, Precedence: &n.dir.Precedence, Log: n.log,
		MaxPieces: n.maxPieces(), Buffer: budget.Buffer(), Slabs: &n.memory.Slabs,
		InMemory: n.decoded.Keeps, Linger: func() int64 { return n.memory.Unwritten(n.decoded) },
	}
}

// maxPieces is how many the cache's part of the budget can list.
func (n *Node) maxPieces() int { return int(n.config.Memory.Index() / cache.PieceCost) }

// affordsDecoding puts off pieces for later boots while processors are contended, since steering will ask for each
// just before it is read. On a starved host even that would only hold up the links.
// journal/warm-storm.md has the figures.
func affordsDecoding(urgency piece.Urgency) bool {
	if urgency <= piece.Soon {
		return !pressure.Starved()
	}
	return !pressure.Contended()
}

// heardOfImages takes the origins' list.
func (n *Node) heardOfImages(all []store.Record) {
	var largest int64
	for _, image := range all {
		largest = max(largest, image.Size)
	}
	n.memory.ExpectImage(largest)
	n.warmer.published(all)
}
