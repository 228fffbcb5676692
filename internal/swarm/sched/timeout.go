package sched

import (
	"time"

	"swarmboot/internal/swarm/wire"
)

const (
	// An answer within this time is prompt. It is far above a round trip, and above the pauses of a busy but sound program.
	prompt = 100 * time.Millisecond
	// The wait for a millisecond on a processor counts this many times: an answer needs work at both ends, behind other work.
	starvedWeight = 16
	// A wait counts as a fault only once it is this many times what others cause.
	lagWeight = 3
	// A peer that owes a piece is pinged once it has been silent for this long. Prefetch often queues, so it is given longer.
	demandSilence, prefetchSilence = TickInterval, 2 * prompt
)

// liveness is what shows that a peer is at work.
type liveness struct {
	pinged    bool // a ping is unanswered
	pingedAt  time.Duration
	pathFails bool // TCP has had to send that ping again

	answeredAt time.Duration // when it last sent a piece or a pong
	transit    time.Duration // how long that took, less the time for which the peer held the request
	lastWork   time.Duration // when it last sent a piece, or said that it waits for its own source
	owesSince  time.Duration // the oldest open request for a guest, as of the last tick; 0 if there was none
	idleSince  time.Duration // the first ping that it has answered, since owesSince and lastWork, with no work to show
}

// queued is the part of the latest answer's transit that distance does not explain.
func (p *peer) queued() time.Duration { return p.transit - p.path.Shortest() }

func (p *peer) idles() bool { return p.owesSince != 0 && p.idleSince > max(p.owesSince, p.lastWork) }

// lag is the age of an unanswered ping, or how long a guest's request has been met with mere pongs.
func (s *Scheduler) lag(p *peer) time.Duration {
	switch {
	case p.idles():
		return s.now - p.idleSince
	case p.pinged:
		return s.now - p.pingedAt
	default:
		return 0
	}
}

// timeout is the lag that p is allowed, in a wait that began at since. It rests only on what is true during that wait,
// because an average outlasts its cause.
func (s *Scheduler) timeout(p *peer, since time.Duration) time.Duration {
	others := s.quickestAnswer(p, since)
	if p.origin { // going round an origin makes the other one busier, and costs a second copy
		others = max(prompt, others, s.shortestQueue(p))
	}
	return prompt + s.routeSlack/2 + s.distanceTo(p) + lagWeight*others
}

// quickestAnswer is the least transit of what others than p have answered since then. If that is long,
// this host's own link is full. It is 0 if nobody has answered.
func (s *Scheduler) quickestAnswer(p *peer, since time.Duration) (least time.Duration) {
	for _, other := range s.peers.all {
		if other != p && other.answeredAt > since && (least == 0 || other.transit < least) {
			least = other.transit
		}
	}
	return least
}

// answers counts the peers that have lately answered, by whether that answer queued for longer than limit.
func (s *Scheduler) answers(counts func(*peer) bool, limit time.Duration) (slow, quick int) {
	for _, p := range s.peers.all {
		switch {
		case s.now-p.answeredAt > queueMemory || !counts(p):
		case p.queued() > limit:
			slow++
		default:
			quick++
		}
	}
	return slow, quick
}

// examine notes which peers keep a guest waiting, and pings those that owe a piece and are silent.
// The older a request is, the fewer pings it causes, or an overloaded farm would do nothing else.
func (s *Scheduler) examine() {
	for _, p := range s.peers.all {
		p.owesSince = 0
	}
	expected := s.slack + min(s.shortestQueue(nil), 2*prompt)
	for _, f := range s.active {
		for _, a := range f.asks {
			p, since, silence := a.peer, max(a.at, f.demandedAt), prefetchSilence
			p.lastUsed = s.now
			if f.demanded() {
				silence = demandSilence
				if p.owesSince == 0 || since < p.owesSince {
					p.owesSince = since
				}
			}
			if age := s.now - since; age >= expected+silence {
				s.probe(p, max(expected+silence, age/2))
			}
		}
	}
}

// probe pings a peer, unless it has answered or been pinged within the given time.
func (s *Scheduler) probe(p *peer, within time.Duration) {
	if p.standing != suspect && s.now-max(p.pingedAt, p.answeredAt) >= within {
		s.ping(p)
	}
}

// probeOrigins keeps what this host knows of the origins fresh.
func (s *Scheduler) probeOrigins() {
	for _, p := range s.peers.origins {
		s.probe(p, 2*prompt+s.slack)
	}
}

func (s *Scheduler) ping(p *peer) {
	if !p.pinged && (p.state == linked || p.state == dialling) {
		p.pinged, p.pingedAt = true, s.now
		s.send(p, wire.Message{Kind: wire.Ping, Rank: s.hops()})
	}
}

// checkTimeout suspects a peer that lags.
func (s *Scheduler) checkTimeout(p *peer) {
	lag := s.lag(p)
	measuring := p.path.Shortest() == 0 && p.lastUsed != s.now // its distance is not yet known, and it owes nothing
	if p.standing == suspect || lag < prompt || measuring {
		return
	}
	if p.origin {
		s.probeOrigins() // its timeout depends on the others' answers
		p.pathFails = p.pinged && !s.world.Acknowledged(p.addr, lag)
	}
	if lag >= s.timeout(p, s.now-lag) {
		s.suspect(p)
	}
}

// answeredPing takes a pong. A relay that is waiting for its own source says so, and is not
// blamed: it judges that source itself.
func (s *Scheduler) answeredPing(p *peer, m *wire.Message) {
	if !p.pinged {
		return
	}
	took := s.now - p.pingedAt
	p.pinged, p.pathFails = false, false
	s.answered(p, took)
	if p.origin {
		s.noteQueue(p, m.Time)
	} else {
		s.noteWay(p, m)
	}
	if m.Size > 0 {
		p.lastWork = s.now
	} else if !p.idles() {
		p.idleSince = p.pingedAt
	}
	if p.standing == suspect && p.pingedAt > p.suspectedAt && took < s.timeout(p, p.pingedAt) {
		p.standing, p.lastWork = halfOpen, s.now
		s.retryNow()
	}
}

// answered takes how long a request and its answer spent between the two hosts.
func (s *Scheduler) answered(p *peer, transit time.Duration) {
	p.answeredAt, p.transit = s.now, max(transit, 1)
	s.peers.latest = p
	p.path.Queued(transit)
}
