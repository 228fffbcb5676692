package sched

import (
	"slices"
	"time"

	"swarmboot/internal/image/piece"
)

const (
	// A peer is suspect once it has this many strikes. Each piece that it sends in good time takes one back, so a relay
	// whose source is slow for only some pieces stays trusted.
	maxStrikes = 4
	// One piece can pass a policed link at full speed, on the credit that the link has saved up.
	trialsToPass = 2
	// Wrong bytes mean a bad disk or a bad program, which do not mend quickly.
	shunTime = time.Minute
)

// standing is the state of a peer's circuit breaker. doc.go has the transitions.
type standing uint8

const (
	sound    standing = iota
	suspect           // it is asked for nothing
	halfOpen          // it has answered a ping since, and may be asked for one piece that another peer is asked for too
)

type health struct {
	standing     standing
	suspectedAt  time.Duration
	relapses     int // how often it has become suspect in quick succession
	strikes      int
	slowAt       time.Duration // when a slow piece last cost it strikes
	trial        trial
	passed       int // trials running
	shunnedUntil time.Duration
}

// trial is the request that a half-open peer was sent. It is never cancelled, so it outlasts its fetch.
type trial struct {
	name piece.Name
	at   time.Duration // 0 if none is open
}

func (t trial) isFor(name piece.Name) bool { return t.at != 0 && t.name == name }

// trusted reports whether p is worth waiting for.
func (s *Scheduler) trusted(p *peer) bool { return p.standing == sound && s.askable(p) }

// askable reports whether p may be sent a request. A shunned origin may, since it checks what it sends once it has been told.
func (s *Scheduler) askable(p *peer) bool {
	return p.failures == 0 && p.standing != suspect && (p.origin || !s.shunned(p))
}

func (s *Scheduler) shunned(p *peer) bool { return s.now < p.shunnedUntil }

func (s *Scheduler) suspect(p *peer) {
	if p.standing == suspect {
		return
	}
	p.relapses++
	if s.now-p.suspectedAt > 2*keepAlive {
		p.relapses = 0
	}
	p.standing, p.suspectedAt = suspect, s.now
}

func (s *Scheduler) strike(p *peer, strikes int) {
	p.strikes = min(p.strikes+strikes, maxStrikes)
	if p.strikes == maxStrikes {
		s.suspect(p)
	}
}

// probationEnds is when a suspect is next pinged. One that keeps relapsing holds reads up each time that it is trusted,
// so its probation doubles. A read that has nobody else to ask, or no other origin, does not wait for that.
func (s *Scheduler) probationEnds(p *peer) time.Duration {
	wait := doubled(2*prompt, p.relapses, keepAlive)
	if s.stranded || p.origin && s.originsFail() {
		wait = min(wait, prompt+s.slack)
	} else if p.trial.at != 0 {
		wait = max(wait, prefetchHedgeDelay)
	}
	return max(p.suspectedAt, p.pingedAt, p.trial.at) + wait
}

// originsFail reports that a read is late or an origin owes one, and that no origin is trusted. The read is not stranded while a relay seems
// to be at work on it, and that relay has no guest of its own to be stranded.
func (s *Scheduler) originsFail() bool {
	owes := func(p *peer) bool { return p.owesSince != 0 }
	return (s.behind || slices.ContainsFunc(s.peers.origins, owes)) && s.cutOff()
}

// judgePiece takes a piece that p has just delivered, whose request left at askedAt. Nothing else clears a suspect.
//
// A stall of the program or of TCP delays all requests that are open at the time. So slow pieces count once in each
// round trip, and it takes two such rounds to show that the link has sagged.
func (s *Scheduler) judgePiece(p *peer, askedAt time.Duration) {
	switch {
	case p.standing != sound:
		s.judgeTrial(p, askedAt)
	case !s.isOutlier(p):
		p.strikes = max(p.strikes-1, 0)
	case askedAt >= p.slowAt:
		p.slowAt = s.now
		s.strike(p, maxStrikes/2)
	}
}

// judgeTrial clears a suspect that has sent trialsToPass pieces running, none of which queued much longer than others' answers.
// It keeps half of its strikes, so that one slow round trip is enough for a relapse.
func (s *Scheduler) judgeTrial(p *peer, askedAt time.Duration) {
	others := s.ownLink.queue
	if p.origin {
		others = s.shortestQueue(p)
	}
	if askedAt <= p.suspectedAt || s.isOutlier(p) || p.queued() > prompt/2+s.slack+lagWeight*others {
		p.passed = 0
		return
	}
	p.standing = halfOpen
	p.passed++
	if p.passed == trialsToPass {
		p.standing, p.trial, p.passed, p.strikes = sound, trial{}, 0, maxStrikes/2
	}
	s.retryNow()
}

// isOutlier reports that a host's latest answer queued several times as long as most others from the same side of the rack's uplink.
// Overload, and a full link on this host's side, delay all of those alike. Origins are never outliers, since a storm fills their links.
func (s *Scheduler) isOutlier(p *peer) bool {
	excess := p.queued() - prompt/5 - s.slack
	if p.origin || excess <= 0 {
		return false
	}
	slow, quick := s.answers(func(other *peer) bool { return other.inRow == p.inRow }, excess/lagWeight)
	return quick >= 2*slow // p is one of the slow
}

// judgeRace takes the request that brought a guest's piece. It catches the peers that answer pings and say that they are at work,
// but keep most pieces far longer than a hedge takes: a relay that cannot receive, or an origin whose disk hangs.
func (s *Scheduler) judgeRace(f *fetch, won ask) {
	for _, lost := range f.asks {
		if s.now-max(lost.at, f.demandedAt) > prompt+s.slack+lagWeight*(s.now-won.at) {
			s.strike(lost.peer, 1)
		}
	}
}

// retryNow ends the pauses of the fetches that had run out of peers, since there is one again.
func (s *Scheduler) retryNow() {
	for _, f := range s.active {
		f.retryAt = min(f.retryAt, s.now)
	}
}
