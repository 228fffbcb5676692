package sched

import (
	"slices"
	"time"

	"swarmboot/internal/swarm/pace"
	"swarmboot/internal/swarm/wire"
)

const (
	// A link that has been pinged and stays silent this long is dialled afresh if its path fails,
	// because TCP backs off for ever longer, also on a path that works again.
	deadAfter = time.Second
	// A link that has been silent for this long is dialled afresh even if its path works.
	// It is long, since a starved peer is silent for many seconds, and handshakes starve it further.
	stuckAfter = time.Minute
	// A peer that is down is dialled at least this often, so that it is soon used when it returns.
	maxRedial = 2 * time.Second
)

type linkState uint8

const (
	unlinked linkState = iota // never dialled, or hung up
	dialling
	linked
	broken // the last attempt failed
)

func (s *Scheduler) dial(p *peer) {
	p.state, p.subscribed, p.pinged, p.path = dialling, false, false, pace.Path{}
	p.testedAt = s.now
	s.world.Dial(p.addr, p.origin)
}

func (s *Scheduler) linkUp(p *peer) {
	if p.state != dialling {
		return
	}
	p.state, p.failures = linked, 0
	p.pingedAt, p.lastWork = s.now, s.now // the handshake was not the peer's delay
	s.retryNow()
	if p.neighbour {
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
	p.state, p.pinged, p.trial, p.way = broken, false, trial{}, way{}
	p.failures++
	p.brokeAt, p.backOff = s.now, wait/2+time.Duration(s.config.Random.Int64N(int64(wait/2)))
	for _, f := range slices.Backward(s.active) {
		if f.askOf(p) >= 0 {
			f.dropAsk(p)
			s.advance(f)
		}
	}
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
	case p.state == broken && p.origin && s.behind:
		return p.brokeAt + min(p.backOff, prompt+s.slack)
	case p.state == broken:
		return p.brokeAt + p.backOff
	case p.state == dialling && p.origin && s.behind && !s.crawling(): // TCP backs off in a handshake too
		return p.testedAt + maxRedial + lagWeight*s.slack
	case p.state != linked: // a dial has its own time limit
		return -never
	case p.pinged:
		return max(p.pingedAt, p.lastHeard, p.testedAt) + deadAfter + lagWeight*s.slack
	case p.standing == suspect:
		return s.probationEnds(p)
	default:
		return (p.lastHeard + keepAlive*3/2).Truncate(keepAlive) // all idle links at once, so that an idle host seldom wakes
	}
}

// tend does what dueAt has made due.
func (s *Scheduler) tend(p *peer) {
	switch {
	case p.state == broken && !p.neighbour:
		p.state, p.failures, p.standing = unlinked, 0, sound // it is dialled again when it is next needed
		s.world.HangUp(p.addr)
	case p.state == broken || p.state == unlinked:
		s.dial(p)
	case p.pinged || p.state == dialling:
		s.testPath(p)
	default:
		s.ping(p)
	}
}

// testPath gives up a silent link, unless its path works. Then the peer is only slow, and
// handshakes would slow it further. One more message shows by the next test whether the path still works.
// That cancels nothing, so that it gets no answer: a second pong would pass for the next ping's, and make a full link seem quick.
func (s *Scheduler) testPath(p *peer) {
	stuck := p.state == linked && s.now-max(p.pingedAt, p.lastHeard) >= stuckAfter
	if s.world.Acknowledged(p.addr, deadAfter) && !stuck {
		p.testedAt = s.now
		s.send(p, wire.Message{Kind: wire.Cancel})
		return
	}
	s.world.HangUp(p.addr)
	s.linkDown(p)
}
