package catalog

import (
	"errors"

	"swarmboot/internal/image/piece"
)

// The first release's files, which knew a host by its address. They are read at every start, and never written.
const (
	firstHolds      = "holds.json"
	firstRemembered = "remembered.json"
	firstPeers      = "peers.json"
)

// readFirstRelease makes a host, with its address for an ID, of each that held or remembered an image.
// It covers all of that release's images, whose Seq is 0, until the upgraded node takes its place.
func (r *Replica) readFirstRelease() (Facts, error) {
	holds, holdsErr := read[map[piece.Name][]string](r, firstHolds)
	remembered, rememberedErr := read[map[piece.Name][]string](r, firstRemembered)
	peers, peersErr := read[map[string]bool](r, firstPeers)
	f := Facts{Hosts: map[string]Host{}, Members: map[string]Member{}}
	for _, addresses := range remembered {
		for _, addr := range addresses {
			f.Hosts[addr] = Host{Statement: Statement{Addr: addr}}
		}
	}
	for digest, addresses := range holds {
		for _, addr := range addresses {
			f.Hosts[addr] = Host{Statement: Statement{Addr: addr, Uses: []piece.Name{digest}}}.join(f.Hosts[addr])
		}
	}
	for addr, answered := range peers {
		f.Members[addr] = 0
		if !answered {
			f.Members[addr] = 1
		}
	}
	return f, errors.Join(holdsErr, rememberedErr, peersErr)
}

// Succeed drops the first release's record of an address, once the node that had it has spoken for itself.
func (r *Replica) Succeed(addr string) {
	r.mu.RLock()
	old, known := r.hosts.rows[addr]
	r.mu.RUnlock()
	if known && !IsID(addr) {
		r.apply(Facts{Hosts: map[string]Host{addr: old.forget()}})
	}
}
