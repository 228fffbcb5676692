package originapi

import "sync"

// storms joins the connected origins' words: a storm is on if any says so.
type storms struct {
	mu      sync.Mutex
	origins map[string]bool
}

// set calls onChange, unless that is nil, if the verdict has changed.
func (s *storms) set(origin string, on bool, onChange func(bool)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	was := len(s.origins) > 0
	if s.origins == nil {
		s.origins = map[string]bool{}
	}
	delete(s.origins, origin)
	if on {
		s.origins[origin] = true
	}
	if now := len(s.origins) > 0; now != was && onChange != nil {
		onChange(now)
	}
}

// ReportNow has Follow send the host's report without waiting for its period, because someone is waiting for what it says.
func (c *Client) ReportNow() {
	for _, origin := range c.origins {
		select {
		case c.reportDue(origin) <- struct{}{}:
		default:
		}
	}
}

func (c *Client) reportDue(origin string) chan struct{} {
	due, _ := c.reports.LoadOrStore(origin, make(chan struct{}, 1))
	return due.(chan struct{})
}
