package sched

import (
	"cmp"
	"slices"

	"swarmboot/internal/swarm/grid"
)

// placeOrigin takes the site that a peer named in its greeting. The origins stay sorted, with those of this site first.
func (s *Scheduler) placeOrigin(p *peer, site string) {
	if p.origin {
		p.far = site != s.config.Site
		slices.SortFunc(s.peers.origins, func(a, b *peer) int { return cmp.Or(nearFirst(a, b), cmp.Compare(a.addr, b.addr)) })
	}
}

func nearFirst(a, b *peer) int {
	switch {
	case a.far == b.far:
		return 0
	case a.far:
		return 1
	default:
		return -1
	}
}

// nthOrigin lists the origins in the order that every host of this site uses for the fetch's piece: its own, and then the others.
func (s *Scheduler) nthOrigin(f *fetch, n int) *peer {
	origins := s.peers.origins
	n %= len(origins)
	if near := slices.IndexFunc(origins, func(p *peer) bool { return p.far }); n < near {
		origins = origins[:near]
	} else if near > 0 {
		origins, n = origins[near:], n-near
	}
	return origins[(grid.Origin(f.ref.Route(), len(origins))+n)%len(origins)]
}
