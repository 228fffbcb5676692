package sched

import (
	"os"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/wire"
)

const (
	// A piece that no plan lists is hot once this many hosts of a row have had a guest wait for it.
	// Two is the least that tells a shared piece from a private one.
	hotHosts = 2
	// A host follows its row only this long after one of its own guests last missed a piece.
	// A booting guest misses more often, so only hosts with such guests follow.
	followTime = time.Second
	// hotTag marks the prefetch that the row's demand caused.
	hotTag = piece.Guess
)

var rowHot = os.Getenv("KROW") != ""

// Expect notes pieces that a plan lists, and that therefore need not be announced as hot.
func (s *Scheduler) Expect(refs []piece.Ref) {
	for i := range refs {
		s.expected.Set(refs[i].Name.Key(), struct{}{})
	}
}

func (s *Scheduler) isExpected(name piece.Name) bool {
	_, expected := s.expected.Get(name.Key())
	return expected
}

// needed counts a request from this row, and tells the row when the piece turns out to be hot.
func (s *Scheduler) needed(c Client, ref piece.Ref) {
	if !rowHot || !s.inRow(c.Addr()) || s.isExpected(ref.Name) {
		return
	}
	count, _ := s.needs.Get(ref.Name.Key())
	if count >= hotHosts {
		return
	}
	s.needs.Set(ref.Name.Key(), count+1)
	if count+1 == hotHosts {
		s.message = wire.Message{Kind: wire.Hot, Name: ref.Name, Size: ref.Size}
		for _, subscriber := range s.subscribers {
			subscriber.Send(&s.message)
		}
	}
}

func (s *Scheduler) heardHot(p *peer, ref piece.Ref) {
	if p.subscribed && s.trusted(p) && s.now-s.lastDemand < followTime {
		s.Prefetch(hotTag, []piece.Ref{ref}, piece.Bulk)
	}
}
