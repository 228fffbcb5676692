package sched

import "time"

// A second request is one for a piece that another peer still owes. All of them draw on one budget, so that whatever
// this host wrongly believes, it adds only a bounded part to the load. One that turns out to have been needed costs nothing.
const (
	// maxBudget lets a full demandWindow of usual pieces move at once, and as much prefetch.
	maxBudget = 128
	// Each piece that arrives earns this part of a second request, which covers the tenth of the hosts that may fail.
	earned = 0.1
)

// budget is a number of second requests.
type budget struct {
	left     float64
	filledAt time.Duration
}

func (b *budget) add(requests float64) { b.left = min(max(b.left+requests, 0), maxBudget) }

// fill adds ten requests a second, so that a host to which nothing comes can still find out whether moving helps.
func (b *budget) fill(now time.Duration) {
	b.add(float64(now-b.filledAt) / float64(prompt))
	b.filledAt = now
}

// affords reports whether the fetch may ask one more peer. Half of the budget is kept for guests' reads.
func (s *Scheduler) affords(f *fetch) bool {
	return len(f.asks) == 0 || s.budget.left >= 1 && f.demanded() || s.budget.left > maxBudget/2
}
