package sched

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/recent"
	"swarmboot/internal/swarm/grid"
	"swarmboot/internal/swarm/wire"
)

// World is what a scheduler acts on. Its methods never block, and never call the scheduler.
type World interface {
	// Now is the time since any fixed moment.
	Now() time.Duration
	// WakeAt asks for a Tick at that time, in place of any earlier wish.
	WakeAt(at time.Duration)

	// Dial starts a link. A Hello from addr follows, or LinkDown.
	Dial(addr string, origin bool)
	// HangUp ends a link, if there is one; nothing more is heard from it, not even LinkDown.
	HangUp(addr string)
	// Send queues a message on a link that is up or being dialled. It does not keep m.
	Send(addr string, m *wire.Message)
	// Acknowledged reports whether a link's path works: bytes have come in within that time, or the other end's kernel takes what is sent.
	Acknowledged(addr string, within time.Duration) bool
	// Starvation is how long this host's threads have lately waited for a processor, each time.
	Starvation() time.Duration

	Has(name piece.Name) bool
	// Keep stores a verified piece. If it is shared, others hold data too, and otherwise data is the world's to reuse.
	Keep(name piece.Name, data []byte, reason Reason, shared bool)
	// Congested reports whether the disk is behind, so that prefetch should wait.
	Congested() bool
	// Durable lists at most n pieces that may be advertised.
	Durable(n int) []piece.Name
}

// Reason is why a host has a piece.
type Reason uint8

// The reasons, weakest first.
const (
	Relayed Reason = iota // another host asked
	Wanted                // this host's guests need it, or may
	Share                 // this host is its delegate
)

// Config describes one host.
type Config struct {
	Self    string
	Site    string
	Origins []string
	// IdleRate caps prefetch of Idle urgency, in bytes a second; 0 is no cap.
	IdleRate int64
	// Timeout is how long a reader waits while no origin that may have its piece is linked; 0 is for ever.
	Timeout time.Duration
	Random  *rand.Rand
}

// TickInterval is how often a scheduler with work in hand looks at the time. It is half of the least timeout.
const TickInterval = 50 * time.Millisecond

// Scheduler is one host's part in the swarm.
type Scheduler struct {
	config Config
	world  World
	view   grid.View

	counterparts []string
	rootCredit   int
	emptySite    bool // see routed
	placing      bool // see RouteByNames

	now        time.Duration // of the event in hand
	nextTick   time.Duration
	overslept  bool          // the last tick came late, and judged nobody
	slack      time.Duration // what starvation adds to every wait, as of the last tick
	routeSlack time.Duration // what it adds to a hedge delay, and twice what it adds to a timeout
	message    wire.Message  // scratch space for sending

	peers       peerSet
	hedgeBudget hedgeBudget
	fetches     map[piece.Name]*fetch
	active      []*fetch // the values of fetches; finish moves the last into a gap, so a loop that may end one runs backwards
	backlog     backlog
	yield       Yield

	flows            []*flow // of the guests that wait
	window           window
	firstGuest       wire.Guest    // the label of guest 0, which differs from host to host
	behind, stranded bool          // see watchGuests; as of the last tick
	reported         time.Duration // reportedQueue, likewise
	standingQueue    time.Duration // queueOnEveryWay, likewise
	distances        distances     // likewise
	ownLink          ownLink
	scouting         scouting

	relayed     map[Client]int // how many waiters each client has
	batches     []batch        // at most one for each client
	subscribers []Client
	holders     recent.Map[[2]uint32] // by piece key: the numbers of two peers that advertised it
	counts      Counts

	originsLateAt time.Duration // when they last kept any demand waiting
}

// Counts are the bytes of the pieces that have arrived.
type Counts struct {
	FromPeers      int64 `json:"from_peers"`
	FromOrigins    int64 `json:"from_origins"`
	FromOtherRacks int64 `json:"from_other_racks"` // the part of FromPeers that crossed racks
}

// never is a time long before any clock's start.
const never = -1000 * time.Hour

// New returns the scheduler of a host that knows no other host yet, and dials the origins.
func New(config Config, world World) *Scheduler {
	s := &Scheduler{
		config: config, world: world, now: world.Now(), view: grid.New(nil).View(config.Self),
		peers:      newPeerSet(),
		fetches:    map[piece.Name]*fetch{},
		rootCredit: maxCredit,
		backlog:    newBacklog(),
		firstGuest: wire.Guest(xxh3.HashString(config.Self)),
		relayed:    map[Client]int{},

		// A boot reads about 10,000 pieces, so this remembers a dozen different boots. What it forgets costs only time.
		holders: recent.Map[[2]uint32]{Limit: 128 << 10},
		window:  window{bytes: initialWindow},
		ownLink: ownLink{shortAt: never},
	}
	for _, addr := range slices.Compact(slices.Sorted(slices.Values(config.Origins))) {
		p := s.peer(addr)
		p.origin = true
		s.peers.origins = append(s.peers.origins, p)
	}
	s.SetGrid(grid.New(nil))
	return s
}

// SetSelf changes the host's address. A SetGrid must follow.
func (s *Scheduler) SetSelf(addr string) { s.config.Self = addr }

// SetGrid replaces the roster. Requests in flight keep their routes.
func (s *Scheduler) SetGrid(g *grid.Grid) {
	s.begin()
	s.view = g.View(s.config.Self)
	s.counterparts, s.emptySite = s.view.Counterparts(), s.view.SiteIsEmpty()
	s.linkNeighbours()
	s.arrangeLanes()
	s.pump()
}

// Received takes a message from a link that this host dialled.
// The data of a Piece must have been checked against its name, and is the scheduler's from then on.
func (s *Scheduler) Received(addr string, m *wire.Message) {
	s.begin()
	p := s.peers.byAddr[addr]
	p.lastHeard = s.now
	switch m.Kind {
	case wire.Hello:
		s.placeOrigin(p, m.Site)
		s.linkUp(p)
	case wire.Pong:
		s.answeredPing(p, m)
	case wire.Piece:
		s.arrived(p, m)
	case wire.Refuse:
		if m.Time > 0 {
			s.putOff(p, m)
		} else {
			s.refused(p, m.Name, m.Addr)
		}
	case wire.Have:
		s.advertised(p, m.Keys)
	default:
	}
}

// Tick does what time alone makes due.
func (s *Scheduler) Tick() {
	s.now = s.world.Now()
	s.slack = starvedWeight * s.world.Starvation()
	// After this host was stopped, answers may be waiting in its sockets. They get one tick to come in.
	late := s.now-s.nextTick > s.tickInterval()
	s.overslept = late && !s.overslept
	if late {
		s.extendTimeout(s.now - s.nextTick)
	}
	s.nextTick = s.now + s.tickInterval()
	s.sendBatches()
	if !s.overslept {
		s.measureDistances()
		s.measureRouteSlack()
		s.reported = s.reportedQueue()
		s.standingQueue = s.queueOnEveryWay()
		s.examine()
		s.watchGuests()
		s.watchOwnLink()
		next := s.watchPeers()
		next = min(next, s.scout())
		for _, f := range slices.Backward(s.active) {
			s.review(f)
		}
		s.admitAll()
		s.pump()
		if len(s.active) == 0 && s.backlog.queued == 0 {
			s.nextTick = max(s.nextTick, next)
		}
	}
	s.world.WakeAt(s.nextTick)
}

// tickInterval grows with the timeouts: where processors are short, watching must not use them up.
func (s *Scheduler) tickInterval() time.Duration { return TickInterval + s.slack/2 }

// begin starts on an event that may bring work, and so a need to watch the time.
func (s *Scheduler) begin() {
	s.now = s.world.Now()
	if s.nextTick == 0 || s.nextTick > s.now+s.tickInterval() {
		s.nextTick = s.now + s.tickInterval()
		s.world.WakeAt(s.nextTick)
	}
}

// doubled is a wait that has doubled so many times, up to a limit.
func doubled(first time.Duration, times int, limit time.Duration) time.Duration {
	for ; times > 0 && first < limit; times-- {
		first *= 2
	}
	return min(first, limit)
}

func (s *Scheduler) send(p *peer, m wire.Message) {
	s.message = m
	s.world.Send(p.addr, &s.message)
}
