package sendqueue

import (
	"slices"
	"time"
)

// Sites has a Queue for each site that a server's callers are at. A window must match its path's rate and round trip, so
// callers at a far site would hold most of a shared one, and still have too little. See journal/sites.md.
type Sites struct {
	Paced bool

	names  []string
	queues []*Queue
}

// Open adds a link from a site, as Queue.Open does.
func (s *Sites) Open(site string, wake func()) *Link {
	if !slices.Contains(s.names, site) {
		s.names, s.queues = append(s.names, site), append(s.queues, New(s.Paced))
	}
	return s.queues[slices.Index(s.names, site)].Open(wake)
}

// NeedsTick reports whether any of the queues does.
func (s *Sites) NeedsTick() bool { return slices.ContainsFunc(s.queues, (*Queue).NeedsTick) }

// Tick passes the time to every queue.
func (s *Sites) Tick(now time.Duration) {
	for _, q := range s.queues {
		q.Tick(now)
	}
}
