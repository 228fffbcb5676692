package origin

import (
	"maps"
	"slices"
	"sync"

	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
)

// peers has clients for each address at which a member has been sought. The log and lookups each have a connection of their own,
// so that no copy of pieces holds them up, and the log can give up on its own.
type peers struct {
	ring    *keys.Ring
	listed  []string // in --peers, or in an older catalogue; this member may be among them
	clients sync.Map // by route
}

type route struct {
	addr, purpose string
}

func (p *peers) forLog(addr string) *originclient.Client  { return p.client(route{addr, "log"}) }
func (p *peers) control(addr string) *originclient.Client { return p.client(route{addr, "lookups"}) }
func (p *peers) bulk(addr string) *originclient.Client    { return p.client(route{addr, "pieces"}) }

func (p *peers) client(to route) *originclient.Client {
	client, exists := p.clients.Load(to)
	if !exists {
		client, _ = p.clients.LoadOrStore(to, originclient.NewPeer(to.addr, p.ring)) // an unused client needs no Close
	}
	return client.(*originclient.Client)
}

// redial drops the connections to an address, so that its name is looked up again.
func (p *peers) redial(addr string) {
	for to, client := range p.clients.Range {
		if to.(route).addr == addr && p.clients.CompareAndDelete(to, client) {
			client.(*originclient.Client).Close()
		}
	}
}

func (p *peers) close() {
	for _, client := range p.clients.Range {
		client.(*originclient.Client).Close()
	}
}

// otherMembers lists the other origins and witnesses or, until there is a log, those that may be.
func (o *Origin) otherMembers() []string {
	status := o.farm.Status()
	addrs := slices.Sorted(maps.Keys(o.catalog.Summary().Members))
	if !status.HasLog {
		addrs = slices.Clone(o.peers.listed)
	}
	return slices.DeleteFunc(addrs, func(addr string) bool { return addr == "" || addr == status.Self })
}

// otherOrigins lists the other members that hold images.
func (o *Origin) otherOrigins() []string {
	members := o.catalog.Summary().Members
	return slices.DeleteFunc(o.otherMembers(), func(addr string) bool { return members[addr].Witness || members[addr].Run == o.farm.run })
}

// others yields the other origins, with their addresses.
func (o *Origin) others(yield func(string, *originclient.Client) bool) {
	for _, addr := range o.otherOrigins() {
		if !yield(addr, o.peers.bulk(addr)) {
			return
		}
	}
}
