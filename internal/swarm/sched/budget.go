package sched

import "time"

// Whatever this host wrongly believes, it must add only a bounded part to the farm's load. So each piece that arrives in vain is
// charged to a token bucket, and a piece that one peer still owes is asked of another only while that has tokens.
// A real fault costs nothing, since the first peer sends nothing.
const (
	// maxBudget is a full demandWindow of usual pieces, and as much prefetch.
	maxBudget = 128
	// budgetRefill earns one token. That allows about half a megabyte a second.
	budgetRefill = TickInterval
	// maxDebt is the longest that past waste can keep a guest from going round a real fault.
	maxDebt = readHedgeDelay
)

// hedgeBudget is kept as the time at which the bucket will be full again.
type hedgeBudget struct{ fullAt time.Duration }

func (b *hedgeBudget) tokens(now time.Duration) int {
	return maxBudget - int(max(b.fullAt-now, 0)/budgetRefill)
}

func (b *hedgeBudget) charge(now time.Duration) {
	b.fullAt = min(max(b.fullAt, now)+budgetRefill, now+maxBudget*budgetRefill+maxDebt)
}

// affords reports whether the fetch may ask one more peer. Half of the budget is kept for guests' reads.
func (s *Scheduler) affords(f *fetch) bool {
	tokens := s.hedgeBudget.tokens(s.now)
	return len(f.asks) == 0 || tokens > 0 && f.demanded() || tokens > maxBudget/2
}
