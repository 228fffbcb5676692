package catalog

import (
	"maps"
	"time"

	"swarmboot/internal/image/store"
)

// This file keeps one machine's wrong clock from making an image look old.

// clockSlack is how far right clocks may differ.
const clockSlack = time.Minute

// A Dispute is a later date than an image's own, which another clock had shown by the time of its binding.
type Dispute struct {
	Date  time.Time     `json:"date"`
	Clock time.Duration `json:"clock"` // the farm's, then
}

// checkDate is part of the first binding of a publish. The publisher's clock and the earlier images are the evidence.
func (s *State) checkDate(b Binding) {
	latest := b.Dated
	if newest := s.latestDate(); newest.After(latest) {
		latest = newest
	}
	if latest.Sub(b.Record.Published) > clockSlack {
		disputes := map[string]Dispute{b.Record.Name: {latest, s.Clock}}
		maps.Copy(disputes, s.Disputes)
		maps.DeleteFunc(disputes, func(name string, _ Dispute) bool { return !s.Names[name].live() })
		s.Disputes = disputes
	}
}

// age is the least time that can have passed since an image's publish. The farm's clock outweighs a date that was far ahead.
func (s *State) age(image store.Record, now time.Time) time.Duration {
	age := now.Sub(image.Published)
	if dispute, disputed := s.Disputes[image.Name]; disputed {
		return min(age, max(now.Sub(dispute.Date), s.Clock-dispute.Clock))
	}
	return age
}
