package link

import (
	"context"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/sendqueue"
	"swarmboot/internal/swarm/wire"
)

// maxPrefetchPulls is how much of one link's prefetch is with the publishers at once, where it competes with guests' reads.
const maxPrefetchPulls = 16

// pulls are one link's requests for pieces that the store may lack, and that Server.Pull would then bring. That can take any time.
type pulls struct {
	open     map[piece.Name]*pull // guarded by Server.mu
	prefetch chan struct{}        // has an element for each prefetch that is in Server.Pull
}

func newPulls() pulls { return pulls{map[piece.Name]*pull{}, make(chan struct{}, maxPrefetchPulls)} }

// A pull is guarded by Server.mu.
type pull struct {
	item sendqueue.Item
	// These are nil while the piece is at the disk.
	cancel context.CancelFunc
	hurry  context.CancelFunc // ends its wait behind other prefetch
}

// apply acts on the caller's promotions and cancellations. It needs Server.mu.
func (ps pulls) apply(m *wire.Message) {
	switch p := ps.open[m.Name]; {
	case p == nil:
	case m.Kind == wire.Cancel:
		ps.end(p)
	case m.Kind == wire.Promote && m.Urgency < p.item.Urgency:
		p.item.Urgency, p.item.Guest = m.Urgency, m.Guest
		if m.Urgency == piece.Demand && p.hurry != nil {
			p.hurry()
		}
	}
}

// end reports whether the caller was still waiting for that pull, which may be nil. It needs Server.mu.
func (ps pulls) end(p *pull) bool {
	if p == nil || ps.open[p.item.Ref.Name] != p {
		return false
	}
	delete(ps.open, p.item.Ref.Name)
	if p.cancel != nil {
		p.cancel()
	}
	return true
}

// foreseePull notes a piece that is going to the disk, so that a promotion or a cancellation counts from now on.
// It returns nil if the piece is not to be pulled. It needs Server.mu.
func (c *Client) foreseePull(item sendqueue.Item) *pull {
	if c.server.Pull == nil || item.Urgency == piece.Idle || len(c.pulls.open) >= sendqueue.MaxOpen {
		return nil
	}
	c.pulls.end(c.pulls.open[item.Ref.Name]) // one answer serves a request and its repeat
	p := &pull{item: sendqueue.Item{Ref: item.Ref, Urgency: item.Urgency, Guest: item.Guest, Asked: item.Asked}}
	c.pulls.open[item.Ref.Name] = p
	return p
}

// pull takes a parked piece that the store lacks out of the queue, and queues it anew when it has come.
func (c *Client) pull(p *pull, parked sendqueue.Item) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	inLine, hurry := context.WithCancel(ctx)
	defer hurry()
	s, name := c.server, parked.Ref.Name
	s.locked(func() {
		c.queue.Withdraw(parked)
		p.cancel, p.hurry = cancel, hurry
		if c.pulls.open[name] != p {
			cancel()
		} else if p.item.Urgency == piece.Demand {
			hurry()
		}
	})
	if inLine.Err() == nil {
		select {
		case c.pulls.prefetch <- struct{}{}:
			defer func() { <-c.pulls.prefetch }()
		case <-inLine.Done():
		}
	}
	if ctx.Err() != nil {
		return
	}
	var urgency piece.Urgency
	s.locked(func() { urgency = p.item.Urgency })
	data := s.Pull(ctx, name, urgency)
	s.locked(func() {
		switch {
		case !c.pulls.end(p) || c.ended:
		case data == nil:
			c.refuse(name)
		default:
			p.item.Data = data
			c.push(p.item)
		}
	})
}
