package sendqueue

import (
	"slices"
	"time"
)

// maxSites bounds what callers can make a server keep. Further sites share the first one's queue.
const maxSites = 64

// Sites has a Queue for each site that a server's callers are at. A window must match its path's rate and round trip, so
// callers at a far site would hold most of a shared one, and still have too little. See journal/sites.md.
type Sites struct {
	Paced bool

	names  []string
	queues []*Queue
}

// Open adds a link from a site, as Queue.Open does.
func (s *Sites) Open(site string, wake func()) *Link {
	if !slices.Contains(s.names, site) && len(s.names) < maxSites {
		s.names, s.queues = append(s.names, site), append(s.queues, New(s.Paced))
	}
	return s.queues[max(0, slices.Index(s.names, site))].Open(wake)
}

// NeedsTick reports whether any of the queues does.
func (s *Sites) NeedsTick() bool { return slices.ContainsFunc(s.queues, (*Queue).NeedsTick) }

// Tick passes the time to every queue.
func (s *Sites) Tick(now time.Duration) {
	for _, q := range s.queues {
		q.Tick(now)
	}
}
