package sched

import (
	"time"

	"swarmboot/internal/swarm/wire"
)

// A peer's health is one number, its lag: how long it has kept this host waiting for a sign of work. It is suspect once
// that exceeds its patience, and trusted again when it answers a ping in time. Patience rests only on what is true now:
// how short of processors this host is, and how slowly others answer meanwhile. An average would outlast its cause.
const (
	// An answer within this time is prompt. It is far above a round trip, and above the pauses of a busy but sound program.
	prompt = 100 * time.Millisecond
	// The wait for a millisecond on a processor counts this many times: an answer needs work at both ends, behind other work.
	starvedWeight = 16
	// A wait counts as a fault only once it is this many times what others cause.
	lagWeight = 3
	// A peer is suspect once it has lost this many more races than it has sent pieces. One whose source is slow loses only some.
	maxLost = 4
	// No ping shows whether such a peer has mended, so its probation starts where this many relapses put it: past most of a read's 2 s.
	lostRelapses = 3
	// Wrong bytes mean a bad disk or a bad program, which do not mend quickly.
	shunTime = time.Minute
)

type health struct {
	pinged   bool // a ping is unanswered
	pingedAt time.Duration

	answeredAt time.Duration // when it last sent a piece or a pong
	transit    time.Duration // how long that took, less the time for which the peer held the request
	lastWork   time.Duration // when it last sent a piece, or said that it waits for its own source
	owesSince  time.Duration // the oldest open request for a guest, as of the last tick; 0 if there was none
	lateSince  time.Duration // the latest open request that is halfway to its deadline, likewise
	idleSince  time.Duration // the first ping that it has answered, since owesSince and lastWork, with no work to show
	lost       int           // races, less the pieces that it has sent since

	suspect      bool
	suspectedAt  time.Duration
	relapses     int
	shunnedUntil time.Duration
}

// trusted reports whether p is worth waiting for. A shunned origin is, since it checks what it sends once it has been told.
func (s *Scheduler) trusted(p *peer) bool {
	return p.failures == 0 && !p.suspect && (p.origin || !s.shunned(p))
}

func (s *Scheduler) shunned(p *peer) bool { return s.now < p.shunnedUntil }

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

func (p *peer) idles() bool { return p.owesSince != 0 && p.idleSince > max(p.owesSince, p.lastWork) }

// patience is the lag that p is allowed, in a wait that began at since.
func (s *Scheduler) patience(p *peer, since time.Duration) time.Duration {
	others := s.quickestAnswer(p, since)
	if p.origin { // going round an origin makes the other one busier, and costs a second copy
		others = max(prompt, others, s.shortestQueue(p))
	}
	return prompt + s.slack + s.distanceTo(p) + lagWeight*others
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

// examine notes which peers keep a guest waiting, and pings those whose requests are halfway to their deadline.
// The older those requests are, the fewer pings they cause, or an overloaded farm would do nothing else.
func (s *Scheduler) examine() {
	for _, p := range s.peers.all {
		p.owesSince, p.lateSince = 0, 0
	}
	queue := min(s.shortestQueue(nil), readDeadline/2)
	for _, f := range s.active {
		for _, a := range f.asks {
			p, since := a.peer, max(a.at, f.demandedAt)
			p.lastUsed = s.now
			if f.demanded() && (p.owesSince == 0 || since < p.owesSince) {
				p.owesSince = since
			}
			wait := s.now - since - s.slack
			if !p.origin {
				wait -= queue // a relay is expected to wait for the origins
			}
			if wait >= deadline(f.demanded())/2 {
				p.lateSince = max(p.lateSince, since)
			}
		}
	}
	for _, p := range s.peers.all {
		if p.lateSince != 0 {
			s.probe(p, (s.now-p.lateSince)/2)
		}
	}
}

// probe pings a peer, unless it has been pinged within the given time, or within half a deadline.
// A piece that came in good time is as good as a pong.
func (s *Scheduler) probe(p *peer, within time.Duration) {
	within = max(within, readDeadline/2+s.slack)
	if !p.suspect && s.now-p.pingedAt >= within && (s.now-p.answeredAt >= within || p.transit >= s.patience(p, p.answeredAt-p.transit)) {
		s.ping(p)
	}
}

func (s *Scheduler) ping(p *peer) {
	if !p.pinged && (p.state == linked || p.state == dialling) {
		p.pinged, p.pingedAt = true, s.now
		s.send(p, wire.Message{Kind: wire.Ping})
	}
}

// judge suspects a peer that lags.
func (s *Scheduler) judge(p *peer) {
	lag := s.lag(p)
	if p.suspect || lag < prompt {
		return
	}
	if p.origin {
		for _, origin := range s.peers.origins {
			s.probe(origin, 0) // its patience depends on theirs
		}
	}
	if lag >= s.patience(p, s.now-lag) {
		s.suspect(p)
	}
}

// judgeRace takes the request that brought a guest's piece. It catches the peers that answer pings and say that they are at work,
// but keep most pieces far longer than a second source does: a relay whose link crawls, or an origin whose disk hangs.
func (s *Scheduler) judgeRace(f *fetch, won ask) {
	won.peer.lost = max(won.peer.lost-1, 0)
	for _, lost := range f.asks {
		if p := lost.peer; s.now-max(lost.at, f.demandedAt) > prompt+s.slack+lagWeight*(s.now-won.at) {
			p.lost = min(p.lost+1, maxLost)
			if p.lost == maxLost {
				s.suspect(p)
				p.relapses = max(p.relapses, lostRelapses)
			}
		}
	}
}

func (s *Scheduler) suspect(p *peer) {
	if p.suspect {
		return
	}
	p.relapses++
	if s.now-p.suspectedAt > 2*keepAlive {
		p.relapses = 0
	}
	p.suspect, p.suspectedAt = true, s.now
}

// answeredPing takes a pong. A relay that is waiting for its own source says so, and is not
// blamed: it judges that source itself.
func (s *Scheduler) answeredPing(p *peer, m *wire.Message) {
	if !p.pinged {
		return
	}
	took := s.now - p.pingedAt
	p.pinged = false
	s.noteQueue(p, 2*s.answered(p, took)) // a pong passes the peer's own queue, and sees about half of the wait
	if m.Size > 0 {
		p.lastWork = s.now
	} else if !p.idles() {
		p.idleSince = p.pingedAt
	}
	if p.suspect && p.pingedAt > p.suspectedAt && took < s.patience(p, p.pingedAt) {
		s.trust(p)
	}
}

// answered takes how long a request and its answer spent between the two hosts, and returns the part that was spent in queues.
func (s *Scheduler) answered(p *peer, transit time.Duration) time.Duration {
	p.answeredAt, p.transit = s.now, max(transit, 1)
	s.peers.latest = p
	return p.path.Queued(transit)
}

// trust gives a peer a fresh start.
func (s *Scheduler) trust(p *peer) {
	p.suspect, p.lastWork = false, s.now
	for _, f := range s.active {
		f.retryAt = min(f.retryAt, s.now) // those that ran out of peers have one again
	}
}
