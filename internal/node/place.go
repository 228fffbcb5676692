package node

import (
	"os"
	"slices"

	"swarmboot/internal/grid"
	"swarmboot/internal/piece"
	"swarmboot/internal/prefetch"
	"swarmboot/internal/store"
)

func (n *Node) startPlacer() {
	n.placer = prefetch.NewPlacer(n.swarm, n.config.CacheLimit, n.log)
	switch os.Getenv("PLACEMENT_TRIAL") {
	case "roots":
		n.placer.Keeps = func(name piece.Name) bool { return n.swarm.Owns(name, 0) }
	case "all":
		n.placer.Keeps = func(piece.Name) bool { return true }
	case "none":
		n.placer.Keeps = func(piece.Name) bool { return false }
	}
	n.followShare()
	n.tasks.Go(func() { n.placer.Run(n.ctx) })
}

// followShare tells the placer this host's share. A drained host has none, since nobody asks it.
func (n *Node) followShare() {
	var share grid.Share
	if !n.drain.on.Load() {
		share = n.swarm.Share()
	}
	n.placer.SetShare(share)
}

func releaseOf(r store.Record) prefetch.Release {
	return prefetch.Release{Name: r.Name, Digest: r.Digest, Size: r.Size}
}

// followList stops placing the images that have left the origins' list, and resumes those that this host
// had booted or warmed before it restarted. Both lists have the oldest first.
func (n *Node) followList(before, now []store.Record) {
	lists := func(list []store.Record, r store.Record) bool {
		return slices.ContainsFunc(list, func(other store.Record) bool { return other.Digest == r.Digest })
	}
	for _, r := range before {
		if !lists(now, r) {
			n.placer.Drop(r.Digest)
		}
	}
	for _, r := range now {
		if !lists(before, r) && !n.catalog.cold(r.Digest) {
			n.placer.Place(releaseOf(r))
		}
	}
}
