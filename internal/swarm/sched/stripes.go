package sched

import "swarmboot/internal/image/piece"

// routed returns one of this host's own pieces as it is to be routed. A stripe's pieces cost each hop one exchange, where their names
// would scatter them over the row. But names decide where pieces are placed, so stripes count only while little is.
// A host relays a piece by the stripe that it is given, so hosts that disagree only fetch some pieces twice. See journal/stripes.md.
func (s *Scheduler) routed(ref piece.Ref, urgency piece.Urgency) piece.Ref {
	if !s.emptySite || s.placing || urgency == piece.Idle {
		ref.Stripe = 0
	}
	return ref
}

// RouteByNames says that pieces have been placed, although the site's hosts may still count as empty.
func (s *Scheduler) RouteByNames() { s.placing = true }
