package sched

import (
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"swarmboot/internal/swarm/grid"
	"swarmboot/internal/swarm/wire"
)

// A host that trusts no origin is cut off, and asks a gateway in an origin's place: any host that has a way to one. Routes stay
// as they are, so a piece still enters a rack or a site that is cut off only once. See journal/detours.md.

// noWay is the number of hops of a host that has neither an origin nor a gateway.
const noWay grid.Rank = math.MaxUint8

// way is how a host reaches an origin.
type way struct {
	hops    grid.Rank     // 1 if it trusts one itself; 0 if there is no way
	heardAt time.Duration // when the host at the way's end last heard from its origin
}

// scouting is the search for a gateway.
type scouting struct {
	hops    grid.Rank     // of this host's way, when that was last reviewed
	since   time.Duration // when it last lost one
	roundAt time.Duration
	rounds  int
}

func (s *Scheduler) cutOff() bool { return !slices.ContainsFunc(s.peers.origins, s.trusted) }

// ownWay returns the shortest way, with no hops if there is none.
func (s *Scheduler) ownWay() (best way) {
	candidates := s.peers.origins
	if s.cutOff() {
		candidates = s.peers.all
	}
	for _, p := range candidates {
		through := way{p.way.hops + 1, p.way.heardAt}
		if p.origin {
			through.heardAt = p.lastHeard
		}
		if !s.isGateway(p, noWay) && (!p.origin || !s.trusted(p)) {
			continue
		}
		if best.hops == 0 || through.hops < best.hops || through.hops == best.hops && through.heardAt > best.heardAt {
			best = through
		}
	}
	return best
}

// hops is the length of this host's way, or noWay.
func (s *Scheduler) hops() grid.Rank {
	if hops := s.ownWay().hops; hops != 0 {
		return hops
	}
	return noWay
}

func (s *Scheduler) isGateway(p *peer, ownHops grid.Rank) bool {
	return p.way.hops != 0 && p.way.hops < ownHops && s.askable(p)
}

// gateway returns one that the fetch has yet to ask, if this host is cut off. Pieces are spread over all that are equally near.
// An origin that is due a trial comes first, since nothing else ends a detour.
func (s *Scheduler) gateway(f *fetch) *peer {
	if !s.cutOff() || s.originLeft(f) {
		return nil
	}
	hops := s.hops()
	gateways := slices.DeleteFunc(slices.Clone(s.peers.all), func(p *peer) bool { return !s.isGateway(p, hops) || !f.untried(p) })
	if len(gateways) == 0 {
		return nil
	}
	return gateways[grid.Origin(f.ref.Route(), len(gateways))]
}

// countsOnGateway reports that a gateway may yet send the piece. Its refusal may mean only that its way is changing, so it gets several rounds.
func (s *Scheduler) countsOnGateway(f *fetch) bool {
	return f.rounds < prefetchRounds && s.cutOff() && s.hops() != noWay
}

// reviewWay forgets every gateway once the shortest way is lost. A longer one may lead back through this host.
func (s *Scheduler) reviewWay() {
	if s.hops() > s.scouting.hops {
		s.scouting.since, s.scouting.roundAt = s.now, never
		for _, p := range s.peers.all {
			p.way = way{}
		}
	}
	s.scouting.hops = s.hops()
}

// noteWay takes what a host's pong says of its way. That counts only if it worked when this host gave up its own, or since.
// Hosts that are cut off together therefore never take each other for gateways, and when all origins are gone, nobody finds one.
func (s *Scheduler) noteWay(p *peer, m *wire.Message) {
	if !s.cutOff() {
		return
	}
	s.reviewWay()
	known := p.way.hops
	p.way = way{m.Rank, p.pingedAt - m.Time}
	if m.Rank >= noWay-1 || p.way.heardAt <= s.scouting.since-prompt {
		p.way = way{}
	} else if p.way.hops != 0 && known == 0 {
		s.retryNow()
	}
	s.reviewWay()
}

// pong answers a host's ping. One that is cut off is told of this host's way, which is tested so that the next answer is fresh.
func (s *Scheduler) pong(c Client, ping *wire.Message) {
	pong := wire.Message{Kind: wire.Pong, Size: uint32(s.relayed[c])}
	if ping.Rank > 1 {
		own := s.ownWay()
		pong.Rank, pong.Time = own.hops, s.now-own.heardAt
		for _, p := range s.peers.all {
			if own.hops < ping.Rank && (p.origin && s.trusted(p) || s.isGateway(p, own.hops)) && s.now-p.pingedAt >= TickInterval+s.slack {
				s.ping(p)
			}
		}
	}
	c.Send(&pong)
}

// scout looks for a gateway while this host has no way. Each round pings a few more hosts, and those of recent rounds again, since
// they may have found a way meanwhile. Rounds grow rarer, because the origins may simply be down. It returns when the next one is due.
func (s *Scheduler) scout() time.Duration {
	sc := &s.scouting
	s.reviewWay()
	if sc.hops != noWay || len(s.peers.origins) == 0 {
		return -never
	}
	longest := keepAlive
	if len(s.active) > 0 {
		longest = readHedgeDelay
	}
	if due := sc.roundAt + min((sc.roundAt-sc.since)/2, longest) + s.slack; s.now < due {
		return due
	}
	sc.roundAt, sc.rounds = s.now, sc.rounds+1
	for _, addr := range s.view.Scouts(sc.rounds, xxh3.HashString(s.config.Self)) {
		p := s.peer(addr)
		p.scoutedAt, p.lastUsed = s.now, s.now
		if p.state == unlinked {
			s.dial(p)
		}
	}
	for _, p := range s.peers.all {
		if s.now-p.scoutedAt <= 2*longest+readHedgeDelay && p.standing != suspect {
			s.ping(p)
		}
	}
	return s.now
}

// leadsOut reports whether a request serves a host that is so many hops from an origin. It does if it cannot wait for that host in turn:
// it is to an origin, to a host that holds the piece, or to a gateway that is nearer.
func (a ask) leadsOut(hops grid.Rank) bool {
	return a.peer.origin || a.mode == wire.Held || a.mode == wire.Insist && a.rank < hops
}
