package sched

import (
	"slices"
	"time"

	"swarmboot/internal/swarm/pace"
)

const (
	// Idle links are pinged at this interval, to keep their paths warm and to notice a peer that has gone. It also ends
	// a link to a host that is no neighbour, if that has gone unused for as long.
	keepAlive = 10 * time.Second
	// Past this many links to hosts that are no neighbours, idle ones are closed at once, and a holder that
	// would need another is passed over if an origin is trusted. It is about as many as a host has neighbours.
	maxStrangers = 32
)

// peer is a host or an origin that this host may ask.
type peer struct {
	addr      string
	number    uint32 // never reused, and never 0
	origin    bool
	inRow     bool
	neighbour bool // in this host's row or column
	otherRack bool
	far       bool // an origin at another site

	state                          linkState
	failures                       int           // attempts since the link was last up
	brokeAt, backOff               time.Duration // when broken
	subscribed                     bool
	lastUsed                       time.Duration // when it last had an open request
	lastHeard, lastPiece, testedAt time.Duration
	lackedAt                       time.Duration // when an origin last had no good copy of a piece
	path                           pace.Path
	queue                          queueDelay
	way                            way // a host's, while this one is cut off
	scoutedAt                      time.Duration

	liveness
	health
}

func anyPeer(*peer) bool    { return true }
func isOrigin(p *peer) bool { return p.origin }

type peerSet struct {
	all      []*peer
	origins  []*peer
	byAddr   map[string]*peer
	byNumber map[uint32]*peer
	numbered uint32

	latest *peer         // to answer
	linkAt time.Duration // when neighbours that nothing has needed yet are dialled
}

func newPeerSet() peerSet {
	return peerSet{byAddr: map[string]*peer{}, byNumber: map[uint32]*peer{}}
}

func (s *Scheduler) peer(addr string) *peer {
	p := s.peers.byAddr[addr]
	if p == nil {
		s.peers.numbered++
		p = &peer{addr: addr, number: s.peers.numbered, lastUsed: s.now, lastPiece: never, lackedAt: never, scoutedAt: never}
		p.answeredAt, p.pingedAt, p.suspectedAt, p.shunnedUntil = never, never, never, never
		s.placePeer(p)
		s.peers.all = append(s.peers.all, p)
		s.peers.byAddr[addr], s.peers.byNumber[p.number] = p, p
	}
	return p
}

func (s *Scheduler) inRow(addr string) bool {
	p := s.peers.byAddr[addr]
	return p != nil && p.inRow
}

// linkNeighbours marks the links to keep: the origins, the row and the column.
// Other links stay while they are used.
func (s *Scheduler) linkNeighbours() {
	for _, p := range s.peers.all {
		if !p.neighbour {
			p.backOff = 0 // should it now be one, it is dialled at once; others keep their back-off
		}
		p.inRow, p.neighbour = false, p.origin
		s.placePeer(p)
	}
	for _, m := range s.view.Row() {
		if m.Addr != s.config.Self && !m.Down {
			p := s.peer(m.Addr)
			p.inRow, p.neighbour = true, true
		}
	}
	for _, addr := range s.view.Column() {
		s.peer(addr).neighbour = true
	}
	for _, p := range s.peers.all {
		if p.origin && p.state == unlinked {
			s.dial(p)
		}
		s.subscribe(p)
	}
	s.peers.linkAt = s.now + 2*prompt // while hosts pour in, each roster names other neighbours
}

func (s *Scheduler) placePeer(p *peer) {
	if rack, known := s.view.Rack(p.addr); known {
		p.otherRack = rack != s.view.Row()[s.view.Position()].Rack
	}
}

// strangers counts the links to hosts that are no neighbours.
func (s *Scheduler) strangers() (count int) {
	for _, p := range s.peers.all {
		if !p.neighbour && p.state != unlinked {
			count++
		}
	}
	return count
}

// watchPeers suspects, pings, redials and forgets peers. It returns when it next has something to do.
func (s *Scheduler) watchPeers() time.Duration {
	s.forgetStrangers()
	next := -never
	for _, p := range s.peers.all {
		s.checkTimeout(p)
		if s.now >= s.dueAt(p) {
			s.tend(p)
		}
		next = min(next, s.dueAt(p))
		if p.pinged && p.standing != suspect {
			next = min(next, p.pingedAt+prompt)
		}
	}
	return next
}

// forgetStrangers drops the hosts that are no neighbours, once they are unused.
func (s *Scheduler) forgetStrangers() {
	surplus := s.strangers() - maxStrangers
	s.peers.all = slices.DeleteFunc(s.peers.all, func(p *peer) bool {
		unused := s.now - p.lastUsed
		if p.neighbour || s.shunned(p) || unused == 0 || unused < keepAlive && surplus <= 0 {
			return false
		}
		if p.state != unlinked {
			surplus--
			s.world.HangUp(p.addr)
		}
		delete(s.peers.byAddr, p.addr)
		delete(s.peers.byNumber, p.number)
		return true
	})
}
