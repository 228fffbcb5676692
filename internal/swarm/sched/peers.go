package sched

import (
	"slices"
	"time"

	"swarmboot/internal/swarm/pace"
	"swarmboot/internal/swarm/wire"
)

const (
	// Idle links are pinged together at this interval, to keep their paths warm. It also ends a link
	// to a host that is no neighbour, if that has gone unused for as long.
	keepAlive = 10 * time.Second
	// A link that has been pinged and stays silent this long is dialled afresh if its path fails,
	// because TCP backs off for ever longer, also on a path that works again.
	deadAfter = time.Second
	// A link that has been silent for this long is dialled afresh even if its path works.
	// It is long, since a starved peer is silent for many seconds, and handshakes starve it further.
	stuckAfter = time.Minute
	// A peer that is down is dialled at least this often, so that it is soon used when it returns.
	maxRedial = 2 * time.Second
	// Past this many links to hosts that are no neighbours, idle ones are closed at once, and a holder that
	// would need another is passed over if an origin is trusted. It is about as many as a host has neighbours.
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

	state                          linkState
	failures                       int           // attempts since the link was last up
	brokeAt, backOff               time.Duration // when broken
	subscribed                     bool
	lastUsed                       time.Duration // when it last had an open request
	lastHeard, lastPiece, testedAt time.Duration
	path                           pace.Path
	queue                          queue // if it is an origin

	health
}

type peerSet struct {
	all      []*peer
	origins  []*peer
	byAddr   map[string]*peer
	byNumber map[uint32]*peer
	numbered uint32

	latest    *peer // to answer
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
		p = &peer{addr: addr, number: s.peers.numbered, lastUsed: s.now, lastPiece: never}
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
	for _, addr := range s.column {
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

func (s *Scheduler) dial(p *peer) {
	p.state, p.subscribed, p.pinged, p.path = dialling, false, false, pace.Path{}
	s.world.Dial(p.addr, p.origin)
}

func (s *Scheduler) linkUp(p *peer) {
	if p.state != dialling {
		return
	}
	p.state, p.failures = linked, 0
	p.pingedAt = s.now // the handshake was not the peer's delay
	s.trust(p)
	if p.origin {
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
	wait := doubled(TickInterval, p.failures, maxRedial)
	p.state, p.pinged = broken, false
	p.failures++
	p.brokeAt, p.backOff = s.now, wait/2+time.Duration(s.config.Random.Int64N(int64(wait/2)))
	for _, f := range slices.Backward(s.active) {
		if f.askOf(p) >= 0 {
			s.dropAsk(f, p)
			s.advance(f)
		}
	}
}

// hurried shortens a probation, or the wait to redial an origin, while a guest's read is late.
func (s *Scheduler) hurried(wait time.Duration) time.Duration {
	if s.behind {
		return min(wait, prompt+s.slack)
	}
	return wait
}

// crawling reports that the latest answer was slow, and not long ago. This host's own link may then be too full for a dial.
func (s *Scheduler) crawling() bool {
	p := s.peers.latest
	return p != nil && p.transit >= prompt && s.now-p.answeredAt < keepAlive/2
}

// dueAt is when p next needs tending.
func (s *Scheduler) dueAt(p *peer) time.Duration {
	switch {
	case p.state == unlinked && p.neighbour:
		return s.peers.linkAt
	case p.state == broken && p.origin:
		return p.brokeAt + s.hurried(p.backOff)
	case p.state == broken:
		return p.brokeAt + p.backOff
	case p.state != linked: // a dial has its own time limit
		return -never
	case p.pinged:
		return max(p.pingedAt, p.lastHeard, p.testedAt) + deadAfter + lagWeight*s.slack
	case p.suspect:
		return s.probationEnd(p)
	default:
		return -never
	}
}

// tend does what dueAt has made due.
func (s *Scheduler) tend(p *peer) {
	switch {
	case p.state == broken && !p.neighbour:
		p.state, p.failures, p.suspect = unlinked, 0, false // it is dialled again when it is next needed
		s.world.HangUp(p.addr)
	case p.state == broken || p.state == unlinked:
		s.dial(p)
	case p.pinged:
		s.testPath(p)
	default:
		s.ping(p)
	}
}

// testPath gives up a silent link, unless its path works. Then the peer is only slow, and
// handshakes would slow it further. One more ping shows by the next test whether the path still works.
func (s *Scheduler) testPath(p *peer) {
	if (s.world.Acknowledged(p.addr) || s.crawling()) && s.now-max(p.pingedAt, p.lastHeard) < stuckAfter {
		p.testedAt = s.now
		s.send(p, wire.Message{Kind: wire.Ping})
		return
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

// watchPeers suspects, pardons, redials and forgets peers. It returns when it next has something to do.
func (s *Scheduler) watchPeers() time.Duration {
	s.forgetStrangers()
	warm := s.now-s.peers.keptAlive >= keepAlive
	if warm {
		s.peers.keptAlive = s.now
	}
	next := s.peers.keptAlive + keepAlive
	for _, p := range s.peers.all {
		s.judge(p)
		if s.now >= s.dueAt(p) {
			s.tend(p)
		} else if warm && !p.suspect && s.now-p.lastHeard > keepAlive/2 {
			s.ping(p)
		}
		next = min(next, s.dueAt(p))
		if p.pinged && !p.suspect {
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
