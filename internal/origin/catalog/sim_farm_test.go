package catalog

import (
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

func (s *sim) givePeers() { s.givePeersTo(pick(&s.world, s.origins)) }

// givePeersTo restarts an origin with the --peers that it lacks.
func (s *sim) givePeersTo(o *simOrigin) {
	if o.peers != nil {
		return
	}
	s.note("%s gets --peers", o.addr)
	for _, member := range s.origins {
		o.peers = append(o.peers, member.addr)
	}
	o.crash()
	s.start(o)
}

// stray gives an origin an empty disk where nobody can reach it, and has a command that names only it reuse a name.
// If it loses its --peers too, a host tells it of the farm.
func (s *sim) stray() {
	o, n, h := pick(&s.world, s.origins), s.recentName(), pick(&s.world, s.hosts)
	if s.IntN(2) == 0 {
		s.removeName(n)
	}
	s.checkInAt(h, o)
	used, disk := n.confirmed < s.now && !n.reserved, emptyDisk(s.Uint64())
	s.loseDisk(o, disk)
	if o.disk != disk {
		return
	}
	r := o.Replica
	if s.IntN(2) == 0 && h.Ledger != nil && h.folder.toldOfPeers {
		config := r.Config
		config.Peers, config.FS = nil, emptyDisk(1).files
		r, _ = Open(config)
		r.Hear(h.Statement())
	} else if !used {
		return
	}
	s.judged["commands to a stray origin"]++
	if _, err := r.Bind(always, Quorum{Runs: map[string]string{o.addr: r.Run}}, store.Record{Name: n.name, Digest: piece.Name{2}}); err == nil {
		s.violate("%s bound %s by itself, though its farm has other origins", o.addr, n.name)
	}
}
