package sched

import (
	"time"

	"github.com/zeebo/xxh3"

	"swarmboot/internal/platform/recent"
	"swarmboot/internal/swarm/wire"
)

// OriginClient is a link to an origin, at the origin's end.
type OriginClient interface {
	Client
	// Queue is how long a guest's piece would now wait at this origin before it left on this link.
	Queue() time.Duration
}

// Origin is an origin's side of the protocol. It sends a piece once to each site, and points later callers
// at the host there that got it, so that hosts whose rosters disagree do not multiply its load. Only it knows how full it is,
// so it says that in every pong, and puts off a second copy while its queue explains the caller's wait for the first.
type Origin struct {
	sentTo  recent.Map[uint32] // by piece key and site: a number in addrs
	callers map[Client]caller
	addrs   map[uint32]string // of the links that are open
	lastID  uint32
}

type caller struct {
	id   uint32
	site uint64 // a hash of its name
}

// NewOrigin returns an origin that has sent nothing.
func NewOrigin() *Origin {
	// A million pieces cover a 30 GB image.
	return &Origin{sentTo: recent.Map[uint32]{Limit: 1 << 20}, callers: map[Client]caller{}, addrs: map[uint32]string{}}
}

// Opened adds a link from a site.
func (o *Origin) Opened(c Client, site string) {
	o.lastID++
	o.callers[c], o.addrs[o.lastID] = caller{o.lastID, xxh3.HashString(site)}, c.Addr()
}

// Closed removes a link.
func (o *Origin) Closed(c Client) {
	delete(o.addrs, o.callers[c].id)
	delete(o.callers, c)
}

// Links is the number of open links.
func (o *Origin) Links() int { return len(o.callers) }

// Received takes a message from a caller.
func (o *Origin) Received(c OriginClient, m *wire.Message) {
	switch m.Kind {
	case wire.Ask:
		o.serve(c, m)
	case wire.Ping:
		c.Send(&wire.Message{Kind: wire.Pong, Time: c.Queue()})
	default:
	}
}

func (o *Origin) serve(c OriginClient, m *wire.Message) {
	from := o.callers[c]
	key := m.Name.Key() ^ from.site
	earlier, _ := o.sentTo.Get(key)
	if holder := o.addrs[earlier]; holder != "" && holder != c.Addr() && m.Mode != wire.Insist {
		refuse(c, m.Name, holder)
		return
	}
	if m.Time > 0 {
		if queue := c.Queue(); m.Time < copyWeight*queue {
			c.Send(&wire.Message{Kind: wire.Refuse, Name: m.Name, Time: queue})
			return
		}
	}
	if c.Addr() != "" { // a reader serves nobody, so it must not take the place of a host that does
		o.sentTo.Set(key, from.id)
	}
	c.Upload(m.Ref(), m.Urgency, m.Guest, nil, 0, 0)
}
