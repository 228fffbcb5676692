package sched

import (
	"swarmboot/internal/platform/recent"
	"swarmboot/internal/swarm/wire"
)

// Origin is an origin's side of the protocol. It sends a piece once, and points later callers
// at the host that got it, so that hosts whose rosters disagree do not multiply its load.
type Origin struct {
	sentTo recent.Map[uint32] // by piece key: a number in addrs
	ids    map[Client]uint32
	addrs  map[uint32]string // of the links that are open
	lastID uint32
}

// NewOrigin returns an origin that has sent nothing.
func NewOrigin() *Origin {
	// A million pieces cover a 30 GB image.
	return &Origin{sentTo: recent.Map[uint32]{Limit: 1 << 20}, ids: map[Client]uint32{}, addrs: map[uint32]string{}}
}

// Opened adds a link.
func (o *Origin) Opened(c Client) {
	o.lastID++
	o.ids[c], o.addrs[o.lastID] = o.lastID, c.Addr()
}

// Closed removes a link.
func (o *Origin) Closed(c Client) {
	delete(o.addrs, o.ids[c])
	delete(o.ids, c)
}

// Links is the number of open links.
func (o *Origin) Links() int { return len(o.ids) }

// Received takes a message from a caller.
func (o *Origin) Received(c Client, m *wire.Message) {
	switch m.Kind {
	case wire.Ask:
		o.serve(c, m)
	case wire.Ping:
		c.Send(&wire.Message{Kind: wire.Pong})
	default:
	}
}

func (o *Origin) serve(c Client, m *wire.Message) {
	earlier, _ := o.sentTo.Get(m.Name.Key())
	if holder := o.addrs[earlier]; holder != "" && holder != c.Addr() && m.Mode != wire.Insist {
		refuse(c, m.Name, holder)
		return
	}
	if c.Addr() != "" { // a reader serves nobody, so it must not take the place of a host that does
		o.sentTo.Set(m.Name.Key(), o.ids[c])
	}
	c.Upload(m.Ref(), m.Urgency, m.Guest, nil, 0, 0)
}
