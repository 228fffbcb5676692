package sched

import (
	"time"

	"swarmboot/internal/image/piece"
)

// maxWaits bounds the list of waiting reads in a Status. An operator needs only a sample.
const maxWaits = 32

// Status is what an operator sees of a scheduler.
type Status struct {
	Counts
	Links    int      `json:"links"`    // dialled by this host, and up
	Suspects []string `json:"suspects"` // slow, unreachable or shunned
	Waiting  []Wait   `json:"waiting"`
	Backlog  int      `json:"backlog"` // pieces of prefetch not yet fetched
}

// Wait is a piece that a guest on this host is waiting for.
type Wait struct {
	Piece piece.Name    `json:"piece"`
	For   time.Duration `json:"for_ns"`
	Asked []string      `json:"asked"` // empty if nobody who might have it can be reached
}

// Status describes the present state.
func (s *Scheduler) Status() Status {
	s.now = s.world.Now()
	status := Status{Counts: s.counts, Suspects: []string{}, Waiting: []Wait{}, Backlog: s.backlog.queued}
	for _, p := range s.peers.all {
		if p.state == linked {
			status.Links++
		}
		if p.neighbour && (!s.askable(p) || s.shunned(p)) {
			status.Suspects = append(status.Suspects, p.addr)
		}
	}
	for _, f := range s.active {
		if f.lane != nil {
			status.Backlog++
		}
		if f.guestWaits && len(status.Waiting) < maxWaits {
			wait := Wait{Piece: f.ref.Name, For: s.now - f.started, Asked: []string{}}
			for _, a := range f.asks {
				wait.Asked = append(wait.Asked, a.peer.addr)
			}
			status.Waiting = append(status.Waiting, wait)
		}
	}
	return status
}

func (s *Scheduler) count(from *peer, bytes int) {
	if from.origin {
		s.counts.FromOrigins += int64(bytes)
		return
	}
	s.counts.FromPeers += int64(bytes)
	if from.otherRack {
		s.counts.FromOtherRacks += int64(bytes)
	}
}
