package sched

import (
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/grid"
	"swarmboot/internal/swarm/wire"
)

// maxRelayed bounds the requests that one host may have waiting here. A host's largest prefetch window is half as many.
const maxRelayed = 4096

// waiter is another host's request, merged into a fetch.
type waiter struct {
	client  Client
	urgency piece.Urgency
	guest   wire.Guest
	mode    wire.Mode
	rank    grid.Rank // the sender's, or its hops if it is cut off and insists
	since   time.Duration
}

// Requested takes a message from a link that another host dialled.
func (s *Scheduler) Requested(c Client, m *wire.Message) {
	s.begin()
	switch m.Kind {
	case wire.Ask:
		s.serve(c, m)
	case wire.Promote:
		s.hurry(c, m.Name)
		if f, i := s.waiterOf(c, m.Name); i >= 0 {
			f.waiters[i].urgency, f.waiters[i].guest = min(f.waiters[i].urgency, m.Urgency), m.Guest
			s.promote(f, m.Urgency, m.Guest)
		}
	case wire.Cancel:
		if f, i := s.waiterOf(c, m.Name); i >= 0 {
			s.dropWaiter(f, i)
		}
	case wire.Ping:
		s.pong(c, m)
	case wire.Subscribe:
		s.subscribed(c)
	default:
	}
}

// ClientGone says that a link that another host dialled has ended.
func (s *Scheduler) ClientGone(c Client) {
	s.begin()
	s.subscribers = slices.DeleteFunc(s.subscribers, func(other Client) bool { return other == c })
	s.batches = slices.DeleteFunc(s.batches, func(b batch) bool { return b.client == c })
	for i := len(s.active) - 1; i >= 0 && s.relayed[c] > 0; i-- {
		if f, at := s.waiterOf(c, s.active[i].ref.Name); at >= 0 {
			s.dropWaiter(f, at)
		}
	}
}

func (s *Scheduler) serve(c Client, m *wire.Message) {
	if m.Urgency == piece.Idle && m.Mode == wire.Routed && s.yield == ToOwnGuests {
		refuse(c, m.Name, "") // the route's next host may have time for it
		return
	}
	if s.world.Has(m.Name) {
		c.Upload(m.Ref(), m.Urgency, m.Guest, nil, 0, 0)
		return
	}
	if _, i := s.waiterOf(c, m.Name); i >= 0 {
		return
	}
	if !s.mayWait(m) || s.relayed[c] >= maxRelayed || m.Mode == wire.Routed && s.fetches[m.Name] == nil && s.shortOfLink() {
		refuse(c, m.Name, s.advertiser(m.Name))
		return
	}
	f := s.fetchFor(m.Ref(), m.Urgency, m.Guest)
	if s.inRow(c.Addr()) && len(f.tried) == 0 {
		// The sender has given up on the row's earlier delegates. Finding out why would take as long again.
		f.route = slices.DeleteFunc(f.route, s.inRow)
	}
	s.relayed[c]++
	f.waiters = append(f.waiters, waiter{c, m.Urgency, m.Guest, m.Mode, m.Rank, s.now})
	if m.Mode == wire.Insist { // the route may lead back to the sender
		f.route = nil
		if !s.serves(f, f.waiters[len(f.waiters)-1]) {
			f.retryAt, f.tried = 0, f.tried[:0]
			s.askNext(f)
		}
	}
	s.advance(f)
}

// mayWait is the rule that prevents deadlock: a request joins only a fetch that cannot be
// waiting for the host that sent it, whatever rosters the two have.
func (s *Scheduler) mayWait(m *wire.Message) bool {
	f := s.fetches[m.Name]
	switch {
	case m.Mode == wire.Insist:
		return s.hops() < m.Rank
	case m.Mode == wire.Held:
		return f != nil && s.serves(f, waiter{mode: wire.Held})
	case f != nil:
		return f.rank < m.Rank
	default:
		var buf [16]string
		rank, _ := s.view.Route(buf[:0], m.Ref().Route())
		return rank < m.Rank
	}
}

func (f *fetch) awaitsOrigin() bool {
	return slices.ContainsFunc(f.asks, func(a ask) bool { return a.peer.origin })
}

// serves reports whether the fetch has an open request that the waiter may wait for.
func (s *Scheduler) serves(f *fetch, w waiter) bool {
	switch w.mode {
	case wire.Held:
		return f.awaitsOrigin() && !s.cutOff() // or else the waiter may be this host's gateway
	case wire.Insist:
		return slices.ContainsFunc(f.asks, func(a ask) bool { return a.leadsOut(w.rank) })
	default:
		return len(f.asks) > 0
	}
}

// dismissWaiters refuses the requests that would do better elsewhere.
func (s *Scheduler) dismissWaiters(f *fetch) {
	f.waiters = slices.DeleteFunc(f.waiters, func(w waiter) bool {
		if s.serves(f, w) {
			return false
		}
		s.release(w.client)
		refuse(w.client, f.ref.Name, "")
		return true
	})
}

func (s *Scheduler) waiterOf(c Client, name piece.Name) (*fetch, int) {
	f := s.fetches[name]
	if f == nil {
		return nil, -1
	}
	return f, slices.IndexFunc(f.waiters, func(w waiter) bool { return w.client == c })
}

func (s *Scheduler) dropWaiter(f *fetch, i int) {
	s.release(f.waiters[i].client)
	f.waiters = slices.Delete(f.waiters, i, i+1)
	s.advance(f)
}

func (s *Scheduler) release(c Client) {
	s.relayed[c]--
	if s.relayed[c] == 0 {
		delete(s.relayed, c)
	}
}
