package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/node/prefetch"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/swarm/grid"
	"swarmboot/internal/swarm/sched"
)

func (n *Node) startPlacer() {
	n.calm = prefetch.NewCalm(func(to sched.Yield, busy bool) {
		n.swarm.Yield(to)
		n.gauge.Notice()
		if to.Holds() && busy {
			n.placer.Yield()
		}
		if n.guestsBusy.Swap(busy) != busy {
			n.origins.ReportNow()
		}
	})
	n.placer = prefetch.NewPlacer(prefetch.PlacerConfig{
		Swarm: n.swarm, CacheLimit: n.config.CacheLimit, Calm: n.calm, Plan: n.latestPlan, Removed: n.removed,
		MaxPieces: n.maxPieces(), FillLimit: n.fillLimit(), Log: n.log,
		IsRoot: n.swarm.IsRoot, OnPlaced: n.swarm.RouteByNames,
		InUse: func() bool { return len(n.resolver.known.Get()) > 0 }, Capped: n.config.BackgroundRate > 0,
		Decode: n.decoded.Expect, WasRead: n.decoded.Holds, WatchCache: func(refs []piece.Ref) prefetch.Watch { return n.swarm.WatchCache(refs) },
	})
	for _, known := range n.resolver.known.Get() {
		n.placer.SetEven(known.Image.Digest, known.Even)
	}
	n.earned = n.openEarnedImages()
	n.followShare()
	n.tasks.Go(func() { n.placer.Run(n.ctx) })
}

// preview takes a page of an image that is being published.
func (n *Node) preview(p originapi.Preview) {
	n.placer.Hear(prefetch.Leaf{Upload: p.Upload, Page: p.Page, IsNew: p.IsNew, AnyOld: !p.AllNew, Ordered: p.Audience == originapi.Everyone})
}

// latestPlan asks the origins, since the boots that made this host place an image have changed its plan.
func (n *Node) latestPlan(ctx context.Context, r prefetch.Release) piece.Ref {
	image, err := n.resolver.resolve(ctx, catalog.Ref{Name: r.Name, Digest: r.Digest.String()}, true)
	if err != nil {
		return piece.Ref{}
	}
	n.origins.Release(image)
	return image.Plan
}

// removed finds out what followList cannot, since an image whose upload never ended was never in the origins' list.
func (n *Node) removed(ctx context.Context, r prefetch.Release) bool {
	image, err := n.resolver.resolve(ctx, catalog.Ref{Name: r.Name, Digest: r.Digest.String()}, true)
	if err == nil {
		n.origins.Release(image)
	}
	return errors.Is(err, originapi.ErrRemoved) || errors.Is(err, originapi.ErrNotFound)
}

// followShare tells the placer this host's share. A drained host has none, since nobody asks it.
func (n *Node) followShare() {
	n.absentees.mu.Lock()
	defer n.absentees.mu.Unlock()
	var share grid.Share
	if !n.drain.on.Load() {
		share = n.swarm.Share(n.absentees.covered...)
	}
	placed := []grid.Share{share}
	if len(n.placer.Evened()) > 0 {
		placed = append(placed, share.Evened())
	}
	n.swarm.SetPlaced(placed)
	n.placer.SetShare(share)
	n.absentees.among = n.absentees.listed - originapi.SumHosts(n.absentees.covered)
}

// absentees are the hosts that are down or out of service. Their rows place their shares only on an order to warm:
// otherwise an origin's stall, which makes every host seem down, would have each fetch the whole image.
type absentees struct {
	mu      sync.Mutex
	now     []string // sorted
	covered []string // those that have been away ever since an order
	listed  uint64   // the originapi.SumHosts of the whole roster
	among   uint64   // that of the hosts that the placer's share does not cover
}

func (a *absentees) follow(roster []grid.Member) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.now, a.listed = nil, 0
	for _, m := range roster {
		a.listed += originapi.SumHosts([]string{m.Addr})
		if m.Down || m.Drain != "" {
			a.now = append(a.now, m.Addr)
		}
	}
	slices.Sort(a.now)
	a.covered = slices.DeleteFunc(a.covered, func(addr string) bool { _, away := slices.BinarySearch(a.now, addr); return !away })
}

func (n *Node) coverAbsentees() {
	n.absentees.mu.Lock()
	n.absentees.covered = slices.Clone(n.absentees.now)
	n.absentees.mu.Unlock()
	n.followShare()
}

func releaseOf(r store.Record) prefetch.Release {
	return prefetch.Release{Name: r.Name, Digest: r.Digest, Size: r.Size}
}

func lists(list []store.Record, digest piece.Name) bool {
	return slices.ContainsFunc(list, func(r store.Record) bool { return r.Digest == digest })
}

// followList stops placing the images that have left the origins' list, and resumes those that this host
// was told to warm before it restarted.
func (n *Node) followList(before, now []store.Record) {
	for _, r := range before {
		if !lists(now, r.Digest) {
			n.placer.Drop(r.Digest)
		}
	}
	added := slices.DeleteFunc(slices.Clone(now), func(r store.Record) bool { return n.resolver.age(r.Digest) < 0 || lists(before, r.Digest) })
	slices.SortStableFunc(added, func(a, b store.Record) int { return n.resolver.age(b.Digest) - n.resolver.age(a.Digest) })
	for _, r := range added { // the one used last goes in front of the others
		switch known := n.resolver.byDigest(r.Digest); {
		case known.Placed:
			n.placer.PlaceOrdered(releaseOf(r), time.Time{})
		case !r.Commit:
			n.placer.Watch(releaseOf(r))
		}
	}
}
