package sched

import (
	"slices"
	"time"

	"swarmboot/internal/swarm/pace"
	"swarmboot/internal/swarm/wire"
)

const (
	// Idle links are pinged together at this interval, to keep their paths warm.
	keepAlive = 10 * time.Second
	// A link that has been pinged and stays wholly silent this long is dialled afresh if its path fails. The next one
	// gets twice as long, and so on up to maxSilences times, in case it is this host's link that crawls.
	deadAfter, maxSilences = 5 * time.Second, 4
	// A link that is silent for stuckAfter is dialled afresh even if its path works.
	stuckAfter           = time.Minute
	minRedial, maxRedial = 50 * time.Millisecond, 2 * time.Second
	// hurriedDead replaces deadAfter for an origin that keeps a guest waiting: TCP may be backing
	// off on a path that works again.
	hurriedDead = time.Second
	// While hosts pour in, each roster names other neighbours. So they are dialled only when
	// needed, until the roster has stood this long.
	rosterSettle = 150 * time.Millisecond
	// A link to a host that is no neighbour is closed once it has gone unused this long.
	linger = 5 * time.Second
	// Past this many such links, idle ones are closed at once, and a holder that would need
	// another is passed over if an origin is trusted.
	maxStrangers = 32
)

type linkState uint8

const (
	unlinked linkState = iota // never dialled, or hung up
	dialling
	linked
	broken // the last attempt failed
)

// peer is a host or an origin that this host may ask.
type peer struct {
	addr      string
	number    uint32 // never reused, and never 0
	origin    bool
	inRow     bool
	neighbour bool // in this host's row or column
	otherRack bool

	state            linkState
	failures         int           // attempts since the link was last up
	silences         int           // links given up as dead since one was last quick or idle
	brokeAt, backOff time.Duration // when broken
	subscribed       bool
	lastUsed         time.Duration // when it last had an open request
	testedAt         time.Duration
	lastHeard        time.Duration
	path             pace.Path

	health
}

type peerSet struct {
	all      []*peer
	origins  []*peer
	byAddr   map[string]*peer
	byNumber map[uint32]*peer
	numbered uint32

	usualPing time.Duration // a moving average over all links
	keptAlive time.Duration
	linkAt    time.Duration // when neighbours that nothing has needed yet are dialled
}

func newPeerSet() peerSet {
	return peerSet{byAddr: map[string]*peer{}, byNumber: map[uint32]*peer{}}
}

func (s *Scheduler) peer(addr string) *peer {
	p := s.peers.byAddr[addr]
	if p == nil {
		s.peers.numbered++
		p = &peer{addr: addr, number: s.peers.numbered, lastUsed: s.now, health: newHealth()}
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
	for _, addr := range s.column {
		s.peer(addr).neighbour = true
	}
	for _, p := range s.peers.all {
		if p.origin && p.state == unlinked {
			s.dial(p)
		}
		s.subscribe(p)
	}
	s.peers.linkAt = s.now + rosterSettle
}

func (s *Scheduler) placePeer(p *peer) {
	if rack, known := s.view.Rack(p.addr); known {
		p.otherRack = rack != s.view.Row()[s.view.Position()].Rack
	}
}

func (s *Scheduler) dial(p *peer) {
	p.state, p.subscribed, p.pinged, p.path = dialling, false, false, pace.Path{}
	s.world.Dial(p.addr, p.origin)
}

func (s *Scheduler) linkUp(p *peer) {
	if p.state != dialling {
		return
	}
	p.state, p.failures, p.lastPrompt = linked, 0, s.now
	p.pingedAt = s.now // the handshake was not the peer's delay
	s.trust(p)
	if p.distance = maxPatience; p.origin {
		s.ping(p) // to learn its distance before it is busy
	}
	s.subscribe(p)
}

// LinkDown says that a link that this host dialled has failed.
func (s *Scheduler) LinkDown(addr string) {
	s.begin()
	s.linkDown(s.peers.byAddr[addr])
}

func (s *Scheduler) linkDown(p *peer) {
	wait := min(maxRedial, minRedial<<min(p.failures, 10))
	p.state, p.pinged = broken, false
	p.failures++
	p.brokeAt, p.backOff = s.now, wait/2+time.Duration(s.config.Random.Int64N(int64(wait/2)))
	for _, f := range slices.Backward(s.active) {
		if f.dropAsk(p) {
			s.advance(f)
		}
	}
}

// hurried shortens a probation, or the wait to redial an origin, while a guest's read has nobody left to ask.
func (s *Scheduler) hurried(wait time.Duration) time.Duration {
	if s.stranded {
		return min(wait, s.usualPatience())
	}
	return wait
}

func (s *Scheduler) redialAt(p *peer) time.Duration {
	if p.origin {
		return p.brokeAt + s.hurried(p.backOff)
	}
	return p.brokeAt + p.backOff
}

// deadAt is when to test the path of a link that has been pinged.
func (s *Scheduler) deadAt(p *peer) time.Duration {
	limit := deadAfter
	if p.origin && p.state == linked && p.owesSince != 0 && !s.crawling() {
		limit = hurriedDead
	}
	return max(p.pingedAt, p.lastHeard, p.testedAt, s.resumedAt) + limit<<p.silences
}

// testPath gives up a silent link, unless its path works. Then the peer is only slow, and
// handshakes would slow it further. One more ping shows by the next test whether the path still works.
func (s *Scheduler) testPath(p *peer) {
	if p.state == linked && s.world.Acknowledged(p.addr) && s.now-max(p.pingedAt, p.lastHeard) < stuckAfter {
		p.testedAt = s.now
		s.send(p, wire.Message{Kind: wire.Ping})
		return
	}
	if p.state == linked {
		p.silences = min(p.silences+1, maxSilences)
	}
	s.world.HangUp(p.addr)
	s.linkDown(p)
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

// watchPeers suspects, pardons, redials and forgets peers.
func (s *Scheduler) watchPeers() {
	warm := s.now-s.peers.keptAlive >= keepAlive
	if warm {
		s.peers.keptAlive = s.now
	}
	surplus := s.strangers() - maxStrangers
	s.peers.all = slices.DeleteFunc(s.peers.all, func(p *peer) bool {
		unused := s.now - p.lastUsed
		if p.neighbour || s.shunned(p) || unused == 0 || unused < linger && surplus <= 0 {
			return false
		}
		if p.state != unlinked {
			surplus--
		}
		s.forget(p)
		return true
	})
	for _, p := range s.peers.all {
		switch {
		case p.neighbour && (p.state == broken && s.now >= s.redialAt(p) || p.state == unlinked && s.now >= s.peers.linkAt):
			s.dial(p)
		case p.state == broken && s.now >= s.redialAt(p):
			p.state, p.failures, p.suspect = unlinked, 0, false // it is dialled again when it is next needed
			s.world.HangUp(p.addr)
		case p.pinged && s.now >= s.deadAt(p):
			s.testPath(p)
		default:
			if s.judge(p); warm && !p.suspect {
				s.ping(p)
			}
		}
	}
}

// forget drops a peer that has no open request.
func (s *Scheduler) forget(p *peer) {
	if p.state != unlinked {
		s.world.HangUp(p.addr)
	}
	delete(s.peers.byAddr, p.addr)
	delete(s.peers.byNumber, p.number)
}

// nextPeerEvent is when watchPeers next has something to do.
func (s *Scheduler) nextPeerEvent() time.Duration {
	next := s.peers.keptAlive + keepAlive
	for _, p := range s.peers.all {
		switch {
		case p.state == unlinked && p.neighbour:
			next = min(next, s.peers.linkAt)
		case p.state == broken:
			next = min(next, s.redialAt(p))
		case p.pinged && p.suspect:
			next = min(next, s.deadAt(p))
		case p.pinged:
			next = min(next, p.pingedAt+s.patience(p))
		case p.suspect:
			next = min(next, max(p.suspectedAt, p.pingedAt)+p.probation)
		}
	}
	return next
}
