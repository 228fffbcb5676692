package fleet

import (
	"context"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
)

// A host that changes its address ends its check-ins before it begins new ones, but the origin may not hear of that end.

// followMove ends the visits that a host's process began at other addresses. If one of them still answers, that is a copy of a
// running machine, and both must take new IDs.
func (f *Fleet) followMove(v *visit) {
	for _, old := range f.visits.of(v.Caller.ID) {
		if old.number >= v.number || old.Self.Addr == v.Self.Addr {
			continue
		}
		f.config.Tasks.Go(func() {
			ctx, cancel := context.WithTimeout(f.ctx, listenerTimeout)
			defer cancel()
			// The host's last try at its old address may arrive after its first at the new one, so either may be the one that is over.
			replies, _ := originclient.AtOnce([]*visit{old, v}, func(v *visit) (*originapi.Reply, error) { return v.ask(ctx, originapi.Ask{}), nil })
			if replies[old] == nil {
				old.end()
			} else if replies[v] != nil {
				f.visits.refuse(v.Caller.ID)
			}
		})
	}
}

// refuse ends the visits of an ID that two hosts have shown.
func (all *visits) refuse(id string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.cloned[id] = true
	for _, v := range all.named[id] {
		v.end()
	}
}

// unlistIfMoved shares out the slots of an address that a host has given up, unless the catalogue has another host there.
func (f *Fleet) unlistIfMoved(id, addr string) {
	if now := f.config.Catalog.Host(id).Addr; addr == "" || now == "" || now == addr {
		return
	}
	if _, listed := f.listedHosts(); listed[addr] == nil {
		f.Unlist(addr)
	}
}
