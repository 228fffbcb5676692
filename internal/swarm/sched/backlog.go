package sched

import (
	"cmp"
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/grid"
	"swarmboot/internal/swarm/pace"
)

const (
	// maxBacklog, in pieces, is many boots' plans, and takes about 20 MB.
	maxBacklog = 256 << 10
	// minCharge is what a piece of small or unknown size counts for in a window. It keeps the requests in flight within maxRelayed.
	minCharge = 8 << 10
	// shareWindow is the least that a host keeps in flight of the pieces that it is the delegate
	// for. That runs well ahead of the row, so the row finds them here and the origins never idle.
	shareWindow = 1 << 20
	// A guess that has not started after this long is dropped: the guest has read it, or gone elsewhere.
	// So is one whose turn comes while a read is late.
	speculationLife = 3 * time.Second
	// Idle prefetch keeps little in flight, since a guest that comes may have to wait behind it.
	idleWindow = 256 << 10
)

// backlog is the prefetch that has not started. It has a lane for each delegate of the row,
// so that a slow delegate holds up only its own pieces, and every uplink has work.
type backlog struct {
	view     grid.View // for which the lanes were made
	lanes    []*lane
	nextTurn int // the lane that startBulk looks at first
	queued   int
	serial   uint64
	window   pace.Window   // bytes in flight, shared by the lanes
	idleAt   time.Duration // when the rate cap next lets an Idle piece start
}

type lane struct {
	own         bool    // this host is the delegate
	part        float64 // of all keys
	queues      [piece.Urgencies][]wish
	inFlight    int
	turnAt      time.Duration // when startBulk last refilled it
	speculative int           // the part of inFlight that is speculative prefetch
}

func (l *lane) partOf(bytes int) int { return int(l.part * float64(bytes)) }

type wish struct {
	ref         piece.Ref
	tag, serial uint64
	at          time.Duration
	awaited     bool // by a reader, so it lasts as long as the piece's fetch
}

func (s *Scheduler) expired(w *wish) bool {
	return w.tag&piece.Speculative != 0 && (s.behind || s.now-w.at > speculationLife)
}

func (s *Scheduler) needless(w *wish) bool {
	if w.awaited {
		return s.fetches[w.ref.Name] == nil
	}
	return s.expired(w) || s.world.Has(w.ref.Name)
}

func newBacklog() backlog {
	// The target is a guest's wait behind prefetch. In that time, the least window fills 4 Gb/s, and the largest over 60.
	return backlog{window: pace.Window{Bytes: 2 << 20, Min: 1 << 20, Max: 16 << 20, Target: 2 * time.Millisecond}}
}

// Prefetch queues pieces, in order, behind others of the same urgency. It drops what does not fit,
// and lets a tag with piece.Speculative expire.
func (s *Scheduler) Prefetch(tag uint64, refs []piece.Ref, urgency piece.Urgency) {
	s.begin()
	urgency = max(urgency, piece.Soon)
	if urgency == piece.Bulk && tag&piece.Speculative != 0 && s.starved() {
		return // it would only fill the backlog, behind what is held there
	}
	for _, ref := range refs {
		if f := s.fetches[ref.Name]; f != nil && f.urgency != queued {
			s.promote(f, urgency, 0)
			if f.lane != nil || len(f.readers) > 0 {
				continue
			}
		}
		if s.backlog.queued < maxBacklog && !s.world.Has(ref.Name) {
			s.backlog.serial++
			s.enqueue(wish{ref: s.routed(ref, urgency), tag: tag, serial: s.backlog.serial, at: s.now}, urgency)
		}
	}
	s.pump()
}

// Forget drops the queued prefetch that has a tag.
func (s *Scheduler) Forget(tag uint64) {
	for _, l := range s.backlog.lanes {
		for urgency, queue := range l.queues {
			l.queues[urgency] = slices.DeleteFunc(queue, func(w wish) bool { return w.tag == tag })
			s.backlog.queued -= len(queue) - len(l.queues[urgency])
		}
	}
}

func (s *Scheduler) enqueue(w wish, urgency piece.Urgency) {
	l := s.backlog.lanes[s.view.Delegate(w.ref.Route())]
	l.queues[urgency] = append(l.queues[urgency], w)
	s.backlog.queued++
}

// arrangeLanes deals the backlog out again if the row has changed.
func (s *Scheduler) arrangeLanes() {
	old := s.backlog.lanes
	if s.view.SameDelegates(s.backlog.view) {
		return
	}
	s.backlog.view, s.backlog.nextTurn = s.view, s.view.Position() // so the hosts of a row begin with different delegates
	s.backlog.lanes, s.backlog.queued = make([]*lane, len(s.view.Row())), 0
	for i := range s.backlog.lanes {
		s.backlog.lanes[i] = &lane{own: i == s.view.Position(), part: s.view.Part(i)}
	}
	for urgency := range piece.Urgency(piece.Urgencies) {
		var wishes []wish
		for _, l := range old {
			wishes, l.queues[urgency] = append(wishes, l.queues[urgency]...), nil
		}
		slices.SortFunc(wishes, func(a, b wish) int { return cmp.Compare(a.serial, b.serial) })
		for _, w := range wishes {
			s.enqueue(w, urgency)
		}
	}
}

func (s *Scheduler) pump() { s.refill(s.backlog.lanes...) }

// refill starts what the lanes have room for. A starved host's guests wait for its processors, so a piece
// that is not read soon only delays them. Of the bulk it starts only its own share, which keeps the origins' links at work.
func (s *Scheduler) refill(lanes ...*lane) {
	for _, l := range lanes {
		s.start(l, piece.Soon, 2*s.laneWindow(l))
		if s.starved() && !l.own {
			s.start(l, piece.Bulk, 0)
		} else if len(l.queues[piece.Bulk]) > 0 {
			s.backlog.window.Limited()
		}
	}
	if slices.ContainsFunc(lanes, s.halfEmpty) {
		s.startBulk()
	}
	for _, l := range lanes {
		if len(l.queues[piece.Idle]) > 0 && s.inLull() && !s.world.Congested() {
			window, _ := s.idleLimits()
			s.start(l, piece.Idle, min(s.laneWindow(l), window))
		}
	}
}

// laneWindow is a lane's part of the window.
func (s *Scheduler) laneWindow(l *lane) int {
	window := l.partOf(s.backlog.window.Bytes)
	if l.own {
		window = max(window, shareWindow)
	}
	return window
}

// starved reports that the wait for a processor alone keeps this host from being prompt.
func (s *Scheduler) starved() bool { return s.slack >= prompt }

// start takes wishes from the head of a queue. Needless ones go even if there is no room.
func (s *Scheduler) start(l *lane, urgency piece.Urgency, window int) {
	queue := &l.queues[urgency]
	var begun uint32 // a stripe leaves whole, whatever the window
	for len(*queue) > 0 && (urgency < piece.Idle || s.now >= s.backlog.idleAt) {
		ref, tag, needless := (*queue)[0].ref, (*queue)[0].tag, s.needless(&(*queue)[0])
		speculative := tag&piece.Speculative != 0
		full := l.inFlight >= window || speculative && l.speculative >= l.partOf(s.speculationWindow())
		if !needless && full && (begun == 0 || ref.Stripe != begun) {
			break
		}
		*queue = (*queue)[1:]
		s.backlog.queued--
		if needless {
			continue
		}
		begun = ref.Stripe
		f := s.fetchFor(ref, urgency, 0)
		if f.lane == nil {
			f.lane, f.speculative = l, speculative
			f.chargeLane(f.charge())
			s.advance(f)
		}
		if _, rate := s.idleLimits(); urgency == piece.Idle && rate > 0 {
			s.backlog.idleAt = max(s.backlog.idleAt, s.now-TickInterval) + time.Duration(int64(ref.Size)*int64(time.Second)/rate)
		}
	}
	if len(*queue) == 0 {
		*queue = nil
	}
}

func (f *fetch) charge() int { return max(int(f.ref.Size), minCharge) }

func (f *fetch) chargeLane(bytes int) {
	f.lane.inFlight += bytes
	if f.speculative {
		f.lane.speculative += bytes
	}
}

// leaveLane gives back the fetch's room.
func (f *fetch) leaveLane() {
	if f.lane != nil {
		f.chargeLane(-f.charge())
		f.lane = nil
	}
}
