package sched

import (
	"slices"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/wire"
)

// inventorySize is how many of its newest pieces a host lists to a new subscriber.
// That is about three boots' pieces, in 256 KiB.
const inventorySize = 32 << 10

// subscribe asks a host of this row for its advertisements, once on each link.
func (s *Scheduler) subscribe(p *peer) {
	if p.inRow && p.state == linked && !p.subscribed {
		p.subscribed = true
		s.send(p, wire.Message{Kind: wire.Subscribe})
	}
}

func (s *Scheduler) subscribed(c Client) {
	if !slices.Contains(s.subscribers, c) {
		s.subscribers = append(s.subscribers, c)
		advertise([]Client{c}, s.world.Durable(inventorySize))
	}
}

// Advertise tells the row about pieces that are now verified and synced.
func (s *Scheduler) Advertise(names []piece.Name) { advertise(s.subscribers, names) }

func advertise(to []Client, names []piece.Name) {
	for batch := range slices.Chunk(names, wire.MaxKeys) {
		m := wire.Message{Kind: wire.Have, Keys: make([]uint64, len(batch))}
		for i := range batch {
			m.Keys[i] = batch[i].Key()
		}
		for _, c := range to {
			c.Send(&m)
		}
	}
}

// advertised remembers the two latest holders of each piece.
func (s *Scheduler) advertised(p *peer, keys []uint64) {
	for _, key := range keys {
		if known, _ := s.holders.Get(key); known[0] != p.number {
			s.holders.Set(key, [2]uint32{p.number, known[0]})
		}
	}
}

// retract forgets an advertisement that has proved stale.
func (s *Scheduler) retract(p *peer, name piece.Name) {
	known, _ := s.holders.Get(name.Key())
	if i := slices.Index(known[:], p.number); i >= 0 {
		s.holders.Set(name.Key(), [2]uint32{known[1-i]})
	}
}

// advertisers returns the hosts of this row that advertised a piece. Either may be nil.
func (s *Scheduler) advertisers(name piece.Name) [2]*peer {
	known, _ := s.holders.Get(name.Key())
	return [2]*peer{s.peers.byNumber[known[0]], s.peers.byNumber[known[1]]}
}

// advertiser returns the address of a trusted one, or "".
func (s *Scheduler) advertiser(name piece.Name) string {
	for _, p := range s.advertisers(name) {
		if p != nil && s.trusted(p) {
			return p.addr
		}
	}
	return ""
}
