package sched

import (
	"slices"
	"time"

	"swarmboot/internal/pace"
	"swarmboot/internal/wire"
)

const (
	// A peer that has owed an answer for probeAfter, and given no prompt one, is pinged.
	probeAfter = 40 * time.Millisecond
	// A ping is late after three times the usual wait, within these bounds. Origins get longer,
	// because going round a busy origin only makes the other one busier.
	minPatience, maxPatience = 100 * time.Millisecond, 600 * time.Millisecond
	originPatience           = 3
	// A suspect must answer promptly after its probation, which doubles with each relapse.
	minProbation, maxProbation = 200 * time.Millisecond, 10 * time.Second
	shunTime                   = time.Minute
	// Idle links are pinged together at this interval, to keep their paths warm.
	keepAlive = 10 * time.Second
	// A link that leaves a ping unanswered this long is dialled afresh.
	deadAfter            = 5 * time.Second
	minRedial, maxRedial = 50 * time.Millisecond, 2 * time.Second
	// While hosts pour in, each roster names other neighbours. So they are dialled only when
	// needed, until the roster has stood this long.
	rosterSettle = 150 * time.Millisecond
	// A link to a host that is no neighbour is closed once it has gone unused this long.
	linger = 30 * time.Second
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

	state      linkState
	failures   int           // attempts since the link was last up
	redialAt   time.Duration // when broken
	subscribed bool
	lastAsked  time.Duration
	path       pace.Path

	pinged     bool // a ping is unanswered
	pingedAt   time.Duration
	pingTook   time.Duration // a recent peak
	lastPiece  time.Duration // when it last sent one
	lastPrompt time.Duration // when it last showed that it answers promptly

	suspect      bool
	suspectedAt  time.Duration
	probation    time.Duration
	shunnedUntil time.Duration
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
		p = &peer{addr: addr, number: s.peers.numbered, lastAsked: s.now, lastPrompt: never, suspectedAt: never, shunnedUntil: never}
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

// trusted reports whether p is expected to answer promptly and truthfully.
func (s *Scheduler) trusted(p *peer) bool {
	return p.failures == 0 && !p.suspect && s.now >= p.shunnedUntil
}

// linkNeighbours marks the links to keep: the origins, the row and the column.
// Other links stay while they are used.
func (s *Scheduler) linkNeighbours() {
	for _, p := range s.peers.all {
		if !p.neighbour {
			p.redialAt = 0 // should it now be one, it is dialled at once; others keep their back-off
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
	p.suspect = false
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
	p.redialAt = s.now + wait/2 + time.Duration(s.config.Random.Int64N(int64(wait/2)))
	for _, f := range slices.Backward(s.active) {
		if f.dropAsk(p) {
			s.advance(f)
		}
	}
}

func (s *Scheduler) ping(p *peer) {
	if !p.pinged && (p.state == linked || p.state == dialling) {
		p.pinged, p.pingedAt = true, s.now
		s.send(p, wire.Message{Kind: wire.Ping})
	}
}

// probe checks on a peer that owes an answer. A relay that is only waiting for its own
// parent answers the ping, and so is not blamed.
func (s *Scheduler) probe(p *peer) {
	if !p.suspect && s.now-p.lastPrompt >= probeAfter {
		s.ping(p)
	}
}

func (s *Scheduler) answeredPing(p *peer) {
	if !p.pinged {
		return
	}
	took, patience := s.now-p.pingedAt, s.patience(p)
	p.pinged, p.pingTook = false, max(min(took, maxPatience), p.pingTook*3/4)
	s.peers.usualPing += (min(took, patience) - s.peers.usualPing) / 16
	if took >= patience {
		return
	}
	if p.suspect {
		for _, f := range s.active {
			f.retryAt = min(f.retryAt, s.now) // those that ran out of peers have one again
		}
	}
	p.lastPrompt, p.suspect = s.now, false
}

// reconsider pings the suspects without waiting for their probation. If the trouble was this
// host's own link, it suspects everyone, and would go on doing so long after the link recovered.
func (s *Scheduler) reconsider() {
	for _, p := range s.peers.all {
		if p.suspect {
			s.ping(p)
		}
	}
}

func (s *Scheduler) patience(p *peer) time.Duration {
	patience := min(max(3*s.peers.usualPing, minPatience), maxPatience)
	if !p.origin {
		return patience
	}
	// An origin is late only beside the quickest other: when all are slow, moving gains nothing.
	if p.lastPiece > p.pingedAt {
		patience *= 2 // the answer is queued behind pieces
	}
	quickest := maxPatience
	for _, other := range s.peers.origins {
		if other != p && other.state == linked {
			quickest = min(quickest, s.delay(other))
		}
	}
	return originPatience * max(patience, quickest)
}

// delay is how long p has lately taken to answer.
func (s *Scheduler) delay(p *peer) time.Duration {
	if p.pinged {
		return max(p.pingTook, s.now-p.pingedAt)
	}
	return p.pingTook
}

// overtaken judges a request whose piece has come from elsewhere. A peer that answers pings but
// has sent no piece for that long may have a hung disk.
func (s *Scheduler) overtaken(a ask) {
	if p := a.peer; s.now-a.at > demandHedge && p.lastPiece < a.at && !p.suspect && s.delay(p) < probeAfter {
		s.suspect(p)
	}
}

// excusePeers discounts time in which this host itself did not run.
func (s *Scheduler) excusePeers(late time.Duration) {
	if late > TickInterval {
		for _, p := range s.peers.all {
			p.pingedAt = min(s.now, p.pingedAt+late)
		}
	}
}

// watchPeers suspects, pardons, redials and forgets peers.
func (s *Scheduler) watchPeers() {
	warm := s.now-s.peers.keptAlive >= keepAlive
	if warm {
		s.peers.keptAlive = s.now
	}
	s.peers.all = slices.DeleteFunc(s.peers.all, s.forget)
	for _, p := range s.peers.all {
		switch {
		case p.neighbour && (p.state == broken && s.now >= p.redialAt || p.state == unlinked && s.now >= s.peers.linkAt):
			s.dial(p)
		case p.state == broken && s.now >= p.redialAt:
			p.state, p.failures, p.suspect = unlinked, 0, false // it is dialled again when it is next needed
			s.world.HangUp(p.addr)
		case p.pinged && s.now-p.pingedAt >= deadAfter:
			s.world.HangUp(p.addr)
			s.linkDown(p)
		case p.pinged && !p.suspect && s.now-p.pingedAt >= s.patience(p):
			s.suspect(p)
		case p.suspect && s.now-max(p.suspectedAt, p.pingedAt) >= p.probation, warm && !p.suspect:
			s.ping(p)
		}
	}
}

func (s *Scheduler) suspect(p *peer) {
	if s.now-p.suspectedAt > 2*maxProbation {
		p.probation = 0
	}
	p.suspect, p.suspectedAt = true, s.now
	p.probation = min(max(2*p.probation, minProbation), maxProbation)
}

// forget drops a peer that is neither a neighbour nor in use, and reports whether it did.
func (s *Scheduler) forget(p *peer) bool {
	if p.neighbour || s.now-p.lastAsked < linger || s.now < p.shunnedUntil {
		return false
	}
	if p.state != unlinked {
		s.world.HangUp(p.addr)
	}
	p.state, p.failures = broken, 1
	for _, f := range s.active {
		f.dropAsk(p)
	}
	delete(s.peers.byAddr, p.addr)
	delete(s.peers.byNumber, p.number)
	return true
}

// nextPeerEvent is when watchPeers next has something to do.
func (s *Scheduler) nextPeerEvent() time.Duration {
	next := s.peers.keptAlive + keepAlive
	for _, p := range s.peers.all {
		switch {
		case p.state == unlinked && p.neighbour:
			next = min(next, s.peers.linkAt)
		case p.state == broken:
			next = min(next, p.redialAt)
		case p.pinged && p.suspect:
			next = min(next, p.pingedAt+deadAfter)
		case p.pinged:
			next = min(next, p.pingedAt+s.patience(p))
		case p.suspect:
			next = min(next, max(p.suspectedAt, p.pingedAt)+p.probation)
		}
	}
	return next
}
