package fleet

import (
	"context"
	"slices"
	"time"

	"swarmboot/internal/platform/keys"
	"swarmboot/internal/swarm/link"
)

// No key says which addresses are its holder's. So when two hosts check in with one address, the origin asks whoever listens there,
// and only that one has the address's place in the roster. The other is a stranger, which still gets the roster and holds its images.

// listenerTimeout ends before a host's wait for its welcome.
const listenerTimeout = 2 * time.Second

// settleClash follows the start of a visit at another host's address. If the listener names neither, the latest has the place.
func (f *Fleet) settleClash(ctx context.Context, v *visit) {
	config, err := f.config.Keys.Client(keys.Origin, keys.Node)
	if err != nil || !slices.ContainsFunc(f.visits.of(v.Self.Addr), func(v *visit) bool { return v.Identifies }) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, listenerTimeout)
	defer cancel()
	if id, err := link.Identity(ctx, v.Self.Addr, config); err == nil {
		f.visits.award(v, id)
	}
}

// award gives a new visit's address to the host with an ID. Those that had the place are made to check in again.
func (all *visits) award(newcomer *visit, id string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	rivals := all.named[newcomer.Self.Addr]
	if newcomer.Caller.ID != id {
		newcomer.stranger = slices.ContainsFunc(rivals, func(v *visit) bool { return v.Caller.ID == id && !v.stranger })
		return
	}
	for _, v := range rivals {
		if v.Caller.ID != id && !v.stranger {
			v.end()
		}
	}
}

// dismissStrangers has them check in again once the place is free, since the address may have moved to one of them.
// The caller holds mu.
func (all *visits) dismissStrangers(addr string) {
	if !slices.ContainsFunc(all.named[addr], func(v *visit) bool { return !v.stranger }) {
		for _, v := range all.named[addr] {
			v.end()
		}
	}
}
