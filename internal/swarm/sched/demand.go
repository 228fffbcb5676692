package sched

import (
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/wire"
)

// A guest's piece leaves its host if the guest is within its equal share of the window, or if its reservation is due. Whatever holds up
// its earlier pieces, be it distance or a slow source, the next ones leave at reservedRate, until promisedLoad is in flight.
// So all 16 promised reads have left within 1.3 s, or 1.6 s while there is a queue to drain. The rest waits on the host, where it is in nobody's way.
const (
	// reservedRate, in bytes a second, must stay below what the sizing rule gives a guest, or the queues move into the network.
	reservedRate = 4e6
	promisedLoad = 5 << 20
)

// lackPatience is how long anyone but a guest waits for a piece that the origins lack. It outlasts an origin's repair of the piece.
const lackPatience = 5 * time.Second

// queued is the urgency of a fetch that has not started, because it waits for a guest's share of the window, or for a lane.
const queued = piece.Urgency(piece.Urgencies)

// Reader is someone on this host who waits for a piece. Its methods never block, and never call the scheduler.
type Reader interface {
	// Deliver says how long the piece was held up by an origin, on this host or on its way here. Others share data.
	Deliver(data []byte, forOrigin time.Duration)
	// Fail says that the reader has waited as long as dismissReaders lets it.
	Fail()
}

// Need says who waits for a piece, and since when.
type Need struct {
	Urgency piece.Urgency
	Guest   uint32        // tells this host's VMs apart
	Since   time.Duration // when the read began, by World.Now
}

type reader struct {
	Reader
	hopeAt time.Duration // when an origin last could have sent the piece
	guest  bool
}

// flow is the demand of one guest.
type flow struct {
	guest    wire.Guest
	inFlight int
	queue    []turn        // the oldest read first
	dueAt    time.Duration // when its reservation lets the next piece leave
}

// turn is a fetch that waits in a flow, for a read that began at since.
type turn struct {
	*fetch
	since time.Duration
}

// enqueue keeps a read's place. Otherwise a read would wait at the back once for each level of the index, and again for its pieces.
func (fl *flow) enqueue(t turn) {
	at := len(fl.queue)
	for at > 0 && fl.queue[at-1].since > t.since {
		at--
	}
	fl.queue = slices.Insert(fl.queue, at, t)
}

// Want fetches a piece for a reader, whether or not it is stored. It keeps trying until it
// can deliver, until Abandon, or until the reader is dismissed.
func (s *Scheduler) Want(ref piece.Ref, need Need, r Reader) {
	s.begin()
	ref = s.routed(ref, need.Urgency)
	if need.Urgency == piece.Idle {
		s.wantIdly(ref, r)
		return
	} else if need.Urgency != piece.Demand {
		f := s.fetchFor(ref, need.Urgency, 0)
		f.readers = append(f.readers, reader{Reader: r, hopeAt: s.now})
		s.advance(f)
		return
	}
	f, fl := s.fetchFor(ref, queued, 0), s.flowOf(s.firstGuest+wire.Guest(need.Guest))
	f.readers = append(f.readers, reader{Reader: r, hopeAt: s.now, guest: true})
	if f.demanded() || len(fl.queue) == 0 && s.mayStart(fl) {
		s.demand(f, fl, need.Since)
	} else {
		fl.enqueue(turn{f, need.Since})
	}
}

// Abandon says that a reader no longer waits.
func (s *Scheduler) Abandon(name piece.Name, r Reader) {
	s.begin()
	if f := s.fetches[name]; f != nil {
		if i := slices.IndexFunc(f.readers, func(other reader) bool { return other.Reader == r }); i >= 0 {
			f.dropReader(i)
		}
		s.advance(f)
	}
}

// dismissReaders fails the readers whose timeout has run out. It runs only while no origin that
// may have the piece is linked or behind a gateway, and not while this host's own link crawls, so a long queue fails nobody.
// Only a guest waits that long for a piece that nobody has. Other work fails soon, so that it holds up nothing, and is tried again later.
func (s *Scheduler) dismissReaders(f *fetch) {
	if len(f.readers) == 0 {
		return
	}
	hope := slices.ContainsFunc(s.peers.origins, func(p *peer) bool {
		return (p.state == linked || s.crawling()) && !slices.Contains(f.lacking, p)
	})
	hope = hope || s.countsOnGateway(f)
	nobodyHasIt := len(f.lacking) > 0 && !s.hopeful(f) && f.sweep.next >= s.view.TourLength()
	for i := len(f.readers) - 1; i >= 0; i-- {
		r := &f.readers[i]
		if hope {
			r.hopeAt = s.now
		} else if s.config.Timeout > 0 && s.now-r.hopeAt >= s.config.Timeout || !r.guest && nobodyHasIt && s.now-r.hopeAt >= lackPatience {
			r.Fail()
			f.dropReader(i)
		}
	}
}

// extendTimeout leaves out a time in which this host did not run, and so tried nothing.
func (s *Scheduler) extendTimeout(by time.Duration) {
	for _, f := range s.active {
		for i := range f.readers {
			f.readers[i].hopeAt = min(f.readers[i].hopeAt+by, s.now)
		}
	}
}

func (f *fetch) dropReader(i int) {
	f.readers = slices.Delete(f.readers, i, i+1)
	f.guestWaits = f.guestWaits && len(f.readers) > 0
}

func (s *Scheduler) flowOf(guest wire.Guest) *flow {
	for _, fl := range s.flows {
		if fl.guest == guest {
			return fl
		}
	}
	fl := &flow{guest: guest}
	s.flows = append(s.flows, fl)
	return fl
}

func (s *Scheduler) mayStart(fl *flow) bool {
	return fl.inFlight < s.guestsWindow()/len(s.flows) || s.reservationIsDue(fl)
}

// reservationIsDue is false while the links plainly cannot carry what is reserved. More in flight would only lengthen their queues.
func (s *Scheduler) reservationIsDue(fl *flow) bool {
	return s.now >= fl.dueAt && fl.inFlight < promisedLoad && s.standingQueue < max(2*prompt, s.slack)
}

// reserve counts a piece toward its guest's reservation. What the window lets through beyond that leaves no lasting debt.
// An idle guest saves up enough for two trips along the route, so that a burst from afar ends as soon as one from nearby.
func (s *Scheduler) reserve(fl *flow, bytes int) {
	took, saved := time.Duration(bytes)*time.Second/reservedRate, s.tickInterval()+2*s.routeDistance()
	if s.standingQueue > prompt/2+s.slack { // at the full rate, a queue that has once formed would never drain
		took += took / 4
	}
	fl.dueAt = min(max(fl.dueAt, s.now-saved)+took, s.now+prompt)
}

// demand starts a fetch for a guest. Joining one that another guest has started costs nothing.
func (s *Scheduler) demand(f *fetch, fl *flow, since time.Duration) {
	if !f.demanded() {
		f.flow = fl
		fl.inFlight += f.charge()
		s.reserve(fl, f.charge())
		s.promote(f, piece.Demand, fl.guest)
	}
	f.awaitedSince(since)
	s.advance(f)
}

// admit starts what the window or the reservation allows. The wait here counts toward the hedge delay, as it does toward the deadline.
func (s *Scheduler) admit(fl *flow) {
	for len(fl.queue) > 0 && s.mayStart(fl) {
		next := fl.queue[0]
		fl.queue[0], fl.queue = turn{}, fl.queue[1:]
		if len(next.readers) > 0 {
			s.demand(next.fetch, fl, next.since)
		}
	}
}

// admitAll also forgets the guests that wait for nothing.
func (s *Scheduler) admitAll() {
	for _, fl := range s.flows {
		s.admit(fl)
	}
	s.flows = slices.DeleteFunc(s.flows, func(fl *flow) bool { return fl.inFlight == 0 && len(fl.queue) == 0 })
}

// leaveShare gives back the fetch's part of the window.
func (f *fetch) leaveFlow() {
	if f.flow != nil {
		f.flow.inFlight -= f.charge()
		f.flow = nil
	}
}

// watchGuests notes whether any read is stranded, with nobody left to ask, and whether any is behind: stranded, due for a hedge,
// or halfway to one before even leaving this host.
func (s *Scheduler) watchGuests() {
	s.stranded = slices.ContainsFunc(s.active, func(f *fetch) bool { return f.guestWaits && f.retryAt != 0 })
	s.behind = s.stranded || s.queuedFor(readHedgeDelay/2) ||
		slices.ContainsFunc(s.active, func(f *fetch) bool { return f.guestWaits && s.now-f.since >= readHedgeDelay })
}

// queuedFor reports that a read of at least that age has yet to leave this host.
func (s *Scheduler) queuedFor(age time.Duration) bool {
	return slices.ContainsFunc(s.flows, func(fl *flow) bool { return len(fl.queue) > 0 && s.now-fl.queue[0].since >= age })
}
