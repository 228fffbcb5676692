package sched

import (
	"cmp"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/grid"
	"swarmboot/internal/swarm/wire"
)

// A root that lacks a piece cannot tell whether the farm is cold, or only the root itself is empty. Asking another row first
// spares the origins and the link between sites in the second case, and wastes a round trip in the first. So a root asks as long
// as it has credit, which it earns quickly while that works, and slowly otherwise.
const (
	lookCost  = 32 // so in a cold farm, one fetch in about this many looks in vain
	hitCredit = 4 * lookCost
	maxCredit = 64 * lookCost // which is also what a new host has, since it asks for many pieces before the first one comes
)

// nextRoot returns the host that a root should ask before an origin, if any.
func (s *Scheduler) nextRoot(f *fetch) *peer {
	if f.rank != grid.Root || len(f.tried) > 0 {
		return nil
	}
	if addr := s.view.NextRoot(f.ref.Name.Key()); s.rootCredit >= lookCost && addr != "" && addr != s.config.Self {
		s.rootCredit -= lookCost
		return s.firstWorthAsking(f, []string{addr})
	}
	s.rootCredit = min(s.rootCredit+1, maxCredit)
	return nil
}

// creditRoot takes the source of a piece that has arrived.
func (s *Scheduler) creditRoot(f *fetch, from *peer) {
	if f.rank == grid.Root && !from.origin {
		s.rootCredit = min(s.rootCredit+hitCredit, maxCredit)
	}
}

// shortcut returns the host to which an empty delegate sends the first guest of its row that needs an unplanned piece, or "".
func (s *Scheduler) shortcut(c Client, m *wire.Message) string {
	key := m.Name.Key()
	if count, _ := s.needs.Get(key); count != 1 || m.Urgency != piece.Demand || !s.inRow(c.Addr()) || s.fetches[m.Name] != nil || s.rootCredit < maxCredit/2 {
		return ""
	}
	_, route := s.view.Route(nil, key)
	return cmp.Or(s.advertiser(m.Name), cmp.Or(route...), s.view.NextRoot(key))
}
