package sched

import "swarmboot/internal/swarm/grid"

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
	if addr := s.view.NextRoot(f.ref.Route()); s.rootCredit >= lookCost && addr != "" && addr != s.config.Self {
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
