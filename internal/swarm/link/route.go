package link

import (
	"net"
	"time"
)

// routeLife is how long a link may go on sending in the uplink of a card that its route has left.
const routeLife = 500 * time.Millisecond

// route is the way of one link's packets.
type route struct {
	local, remote net.Addr
	index         int           // of the interface that they leave by
	staleAt       time.Duration // 0 until the kernel has been asked
}

// followRoute keeps a paced link in the uplink of the card that it leaves by. It needs c.writing.
func (c *Client) followRoute(now time.Duration) {
	s, r := c.server, &c.route
	if s.uplinks == nil || now < r.staleAt {
		return
	}
	index := exitIndex(r.local, r.remote)
	moved := r.staleAt == 0 || index != r.index
	r.index, r.staleAt = index, now+routeLife
	if moved {
		card, below := findCard(index), lowest(index) // the VLANs of one card share its queue
		s.locked(func() {
			if !c.ended {
				c.leaveUplink()
				c.uplink = s.uplinks.join(below, card)
			}
		})
	}
}

// leaveUplink needs server.mu.
func (c *Client) leaveUplink() {
	if c.uplink != nil {
		c.server.uplinks.leave(c.uplink, &c.sender)
		c.uplink = nil
	}
}
