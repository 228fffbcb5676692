package sched

import (
	"time"

	"swarmboot/internal/swarm/wire"
)

// A peer's health is one number, its lag: how long it has kept this host waiting for a sign of
// work. It is suspect once that exceeds its patience, and trusted again when it answers a ping in time.
const (
	// A peer that has owed an answer for probeAfter, and given no prompt one, is pinged.
	probeAfter = 40 * time.Millisecond
	// Patience is three times the usual lag, within these bounds. Origins get three times as
	// long, because going round a busy origin only makes the other one busier.
	minPatience, maxPatience = 100 * time.Millisecond, 600 * time.Millisecond
	// Other hosts may get longer, where all are that slow: going round them would slow them further.
	// One prompt answer, from anyone, ends that.
	maxHostPatience = 5 * time.Second
	// A suspect is pinged after its probation, which doubles with each relapse.
	minProbation, maxProbation = 200 * time.Millisecond, 10 * time.Second
	shunTime                   = time.Minute
)

type health struct {
	pinged   bool // a ping is unanswered
	pingedAt time.Duration
	pingTook time.Duration // a recent peak
	lastPing time.Duration // how long the latest took

	owesSince  time.Duration // the oldest open request for a guest, as of the last tick; 0 if there was none
	lastWork   time.Duration // when it last sent a piece, or said that it waits for its own source
	distance   time.Duration // the quickest ping on this link
	idleSince  time.Duration // the first ping that it has answered, since owesSince and lastWork, with no work to show
	busyUntil  time.Duration // each piece for a guest sets this as far ahead as the piece took
	lastPrompt time.Duration // when it last answered promptly

	suspect      bool
	suspectedAt  time.Duration
	probation    time.Duration
	shunnedUntil time.Duration
}

func newHealth() health { return health{lastPrompt: never, suspectedAt: never, shunnedUntil: never} }

// trusted reports whether p is worth waiting for. A shunned origin is, since it checks what it sends once it has been told.
func (s *Scheduler) trusted(p *peer) bool {
	return p.failures == 0 && !p.suspect && (p.origin || !s.shunned(p))
}

func (s *Scheduler) shunned(p *peer) bool { return s.now < p.shunnedUntil }

// waited is the time since then, unless this host itself has since been paused.
func (s *Scheduler) waited(since time.Duration) time.Duration { return s.now - max(since, s.resumedAt) }

// crawling reports that pieces are arriving, but that no answer is quick. Then silence on one link says little.
func (s *Scheduler) crawling() bool { return s.now-s.slowAt < deadAfter }

// lag is the age of an unanswered ping, or how long a guest's request has been met with mere pongs.
func (s *Scheduler) lag(p *peer) (lag time.Duration) {
	if p.pinged {
		lag = s.waited(p.pingedAt)
	}
	if p.idles() {
		lag = max(lag, s.waited(p.idleSince))
	}
	return lag
}

func (p *peer) idles() bool { return p.owesSince != 0 && p.idleSince > max(p.owesSince, p.lastWork) }

func (s *Scheduler) hostPatience() time.Duration {
	return min(max(3*s.peers.usualPing, minPatience), maxHostPatience)
}

func (s *Scheduler) usualPatience() time.Duration { return min(s.hostPatience(), maxPatience) }

func (s *Scheduler) patience(p *peer) time.Duration {
	if !p.origin {
		return s.hostPatience()
	}
	patience := s.usualPatience()
	if p.pinged && p.lastWork > p.pingedAt {
		patience *= 2 // the pong is queued behind pieces
	}
	// An origin is late only beside the quickest other: when all are slow, moving gains nothing.
	quickest := maxPatience
	for _, other := range s.peers.origins {
		if other != p && other.state == linked {
			quickest = min(quickest, max(other.pingTook, s.lag(other)))
		}
	}
	return 3 * max(patience, quickest)
}

// paced stretches an interval as far as patience has grown. Where processors are short, watching must not use them up.
func (s *Scheduler) paced(interval time.Duration) time.Duration {
	return interval * (s.usualPatience() / minPatience)
}

// examine pings the peers that owe answers, and notes which of them keep a guest waiting.
func (s *Scheduler) examine() {
	for _, p := range s.peers.all {
		p.owesSince = 0
	}
	for _, f := range s.active {
		for _, a := range f.asks {
			p, since := a.peer, max(a.at, f.demandedAt)
			if p.lastUsed = s.now; f.demanded() && (p.owesSince == 0 || since < p.owesSince) {
				p.owesSince = since
			}
			if s.now-a.at >= s.paced(probeAfter) {
				s.probe(p, since)
			}
		}
	}
}

// probe pings a peer on behalf of a wait that began at since. The older the wait, the fewer pings
// it causes, or an overloaded farm would do nothing else.
func (s *Scheduler) probe(p *peer, since time.Duration) {
	if !p.suspect && s.now-max(p.lastPrompt, p.pingedAt) >= max(s.paced(probeAfter), (s.now-since)/2) {
		s.ping(p)
	}
}

// judge suspects a peer that lags, and pings a suspect whose probation is over.
func (s *Scheduler) judge(p *peer) {
	switch lag := s.lag(p); {
	case p.suspect:
		if s.now-max(p.suspectedAt, p.pingedAt) >= s.hurried(p.probation) {
			s.ping(p)
		}
	case lag > 0 && lag >= s.patience(p):
		if s.now-p.suspectedAt > 2*maxProbation {
			p.probation = 0
		}
		p.suspect, p.suspectedAt = true, s.now
		p.probation = min(max(2*p.probation, minProbation), maxProbation)
	}
}

func (s *Scheduler) ping(p *peer) {
	if !p.pinged && (p.state == linked || p.state == dialling) {
		p.pinged, p.pingedAt = true, s.now
		s.send(p, wire.Message{Kind: wire.Ping})
	}
}

// answeredPing takes a pong. A relay that is waiting for its own source says so, and is not
// blamed: it judges that source itself.
func (s *Scheduler) answeredPing(p *peer, relaying bool) {
	if !p.pinged {
		return
	}
	took, patience := s.waited(p.pingedAt), s.patience(p)
	p.pinged, p.pingTook = false, max(min(took, maxPatience), p.pingTook*3/4)
	p.lastPing, p.distance = took, min(p.distance, s.now-p.pingedAt)
	s.peers.usualPing += (min(s.now-p.pingedAt, patience) - s.peers.usualPing) / 16
	if s.now-p.lastUsed > linger {
		p.silences = 0
	}
	if took < minPatience {
		s.slowAt = never
		s.peers.usualPing = min(s.peers.usualPing, max(2*took, minPatience/3)) // this host is not slow, whatever it was
	}
	if relaying {
		p.lastWork = s.now
	} else if !p.idles() {
		p.idleSince = p.pingedAt
	}
	if took < patience {
		p.lastPrompt = s.now
		if p.suspect && p.pingedAt > p.suspectedAt {
			s.trust(p)
		}
	}
}

// trust gives a peer a fresh start.
func (s *Scheduler) trust(p *peer) {
	p.suspect, p.lastWork = false, s.now
	for _, f := range s.active {
		f.retryAt = min(f.retryAt, s.now) // those that ran out of peers have one again
	}
}
