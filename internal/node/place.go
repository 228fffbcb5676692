package node

import (
	"slices"

	"swarmboot/internal/image/store"
	"swarmboot/internal/node/prefetch"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/swarm/grid"
)

func (n *Node) startPlacer() {
	n.placer = prefetch.NewPlacer(n.swarm, n.config.CacheLimit, n.log)
	n.followShare()
	n.tasks.Go(func() { n.placer.Run(n.ctx) })
	n.early = prefetch.NewEarly(prefetch.EarlyConfig{
		Swarm: n.swarm, Decode: n.decoded.Expect, WasRead: n.decoded.Holds, Share: n.swarm.Share, CacheLimit: n.config.CacheLimit,
	})
	n.tasks.Go(func() { n.early.Run(n.ctx) })
}

// preview takes a page of an image that is being published. A host with no decoded pieces has nothing to go by.
// One that is capped or drained must not fetch at a boot's pace.
func (n *Node) preview(p originapi.Preview) {
	if n.decoded.Stats().Bytes > 0 && n.config.BackgroundRate == 0 && !n.drain.on.Load() {
		n.early.Hear(p.Page, p.IsNew)
	}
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
// had warmed, or had booted as releases, before it restarted. Both lists have the oldest first.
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
		known := n.resolver.byDigest(r.Digest)
		if !lists(before, r) && (known.Warmed || !known.Booted.IsZero() && !r.Commit) {
			n.placer.Place(releaseOf(r))
		}
	}
}
