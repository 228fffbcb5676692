package link

import (
	"cmp"
	"math"
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/sendqueue"
)

const (
	// uplinkPoll is how often a full uplink is looked at. It is as often as Go's timers go.
	uplinkPoll = time.Millisecond
	// uplinkQueue is how much may wait for the network card. It outlasts a late poll, and fits into the card's usual queue.
	uplinkQueue = 8 * time.Millisecond
	// In bytes, that is at least about one piece, and at most what fills 100 Gb/s.
	leastUplinkQueue, mostUplinkQueue = 32 << 10, 100 << 20
	// Bytes that are still there after this long are not in the card's queue. They wait for their host's address, or in a slow queue that
	// the kernel does not tell of. A card whose pieces all take long is given up to slowFactor times as long: see uplink.patience.
	stuckAfter = 100 * time.Millisecond
	slowFactor = 4
	// rateMemory is how long what was sent counts toward the link's rate.
	rateMemory = 128 * time.Millisecond
)

// uplink shares one of an origin's network cards among its callers: the most urgent request first, and then the oldest. Left to TCP,
// a full link drops packets, and the unluckiest connection stands still for most of a second.
//
// It goes by the bytes that wait for that card. A caller that is slow, distant, starved or gone adds
// nothing to those, and so holds nobody else back. Server.mu guards it and its senders.
type uplink struct {
	index   int          // of its card
	card    *networkCard // nil if it is not known
	links   int          // that leave by it
	polling bool         // a poll is scheduled

	queued  int       // as last measured, and what has been let through since
	senders []*sender // that may have a part of queued
	held    []*sender // that wait for a turn; while there are any, poll must be called

	measuredAt time.Duration
	passedAt   time.Duration // when the latest of the batches that have left the card was let through
	passage    time.Duration // about how long batches have lately taken to leave it, apart from those that were overtaken

	recent float64 // the bytes let through, fading over rateMemory
	fadeAt time.Duration

	rivals rivals
	waits  waits
	shared bool // with other programs, or among several queues, so TCP shares the link out
}

// uplinks has one uplink for each card that links leave by, so that a slow card holds no other back.
type uplinks map[int]*uplink

func (all uplinks) join(index int, card *networkCard) *uplink {
	if all[index] == nil {
		all[index] = &uplink{index: index, card: card}
	}
	all[index].links++
	return all[index]
}

func (all uplinks) leave(u *uplink, s *sender) {
	same := func(other *sender) bool { return other == s }
	u.senders, u.held = slices.DeleteFunc(u.senders, same), slices.DeleteFunc(u.held, same)
	s.listed, s.held = false, false
	u.links--
	if u.links == 0 {
		delete(all, u.index)
	}
}

// sender is one link's part in the uplink.
type sender struct {
	queue   *sendqueue.Link
	backlog func() (atCard, inSocket int)
	unsent  func() int
	wake    func()

	listed, held bool // in uplink.senders, and in uplink.held
	credit       int  // bytes that it may send ahead of those that are held
	batch        int  // bytes that it has not yet given to the kernel

	atCard, inSocket int           // as last measured
	admittedAt       time.Duration // when it was last let through
	passing          bool          // what was let through has not yet been seen to leave the card
}

func (s *sender) endBatch() { s.credit, s.batch = 0, 0 }

// limit is how many bytes may be queued.
func (u *uplink) limit() int {
	if u.shared {
		return mostUplinkQueue
	}
	return min(max(int(u.recent*float64(uplinkQueue)/float64(rateMemory)), leastUplinkQueue), mostUplinkQueue)
}

// patience is how long bytes count as waiting for the card. If a slow card's bytes passed for stuck, more would follow them and be
// dropped, and what is dropped seems to have left at once. So the whole queue would pour into the sockets.
func (u *uplink) patience() time.Duration {
	return min(max(slowFactor*u.passage, stuckAfter), slowFactor*stuckAfter)
}

// stuck reports that what s has at the card, or has yet to give it, no longer holds the others back.
func (u *uplink) stuck(s *sender, now time.Duration) bool { return now-s.admittedAt > u.patience() }

// admits reports whether s may send a piece of that size now. If not, it is woken in its turn.
func (u *uplink) admits(s *sender, size int, now time.Duration) bool {
	u.recent, u.fadeAt = u.recent*math.Exp(float64(u.fadeAt-now)/float64(rateMemory)), now
	if len(u.held) == 0 && u.queued >= u.limit() {
		u.measure(now)
		u.waits.polledAt = now
	}
	switch {
	case s.credit > 0:
		s.credit -= size
	case len(u.held) == 0 && u.queued < u.limit():
		u.queued += size
	case s.held:
		return false
	default:
		s.held, u.held = true, append(u.held, s)
		return false
	}
	if !s.listed {
		s.listed, u.senders = true, append(u.senders, s)
	}
	s.batch, s.admittedAt, s.passing = s.batch+size, now, true
	u.recent += float64(size)
	u.waits.admitted += size
	u.shared = u.rivals.shared(u.card, size, now) || u.card.divided(now)
	return true
}

// measure counts what is on its way to the card only if that is busy. An idle one holds nothing back.
// Beside the batches that are being made, that is what TCP has yet to send, as it has when the card's queue has dropped a packet.
func (u *uplink) measure(now time.Duration) {
	busy, batches := false, 0
	for _, s := range u.senders {
		s.atCard, s.inSocket = s.backlog()
		busy, batches = busy || s.atCard > 0, batches+s.batch
	}
	u.queued = 0
	u.senders = slices.DeleteFunc(u.senders, func(s *sender) bool {
		waiting, stuck := s.atCard, u.stuck(s, now)
		if busy && s.passing && s.inSocket > 0 && !stuck {
			waiting += s.unsent()
		}
		if !stuck {
			u.queued += waiting
		}
		if s.passing && waiting+s.batch == 0 {
			u.passed(s)
		}
		s.listed = s.atCard+s.inSocket+s.batch > 0
		return !s.listed
	})
	if u.queued > 0 {
		u.queued += batches
	}
	u.measuredAt = now
}

// passed times a sender's bytes, which have just been found gone. It goes by when they were last seen, so that a late poll does not
// make the card seem slow. Bytes that later ones have overtaken were in another queue.
func (u *uplink) passed(s *sender) {
	s.passing = false
	if s.admittedAt >= u.passedAt {
		u.passedAt, u.passage = s.admittedAt, min((u.passage+max(u.measuredAt-s.admittedAt, 0))/2, stuckAfter)
	}
}

// backlogged also counts demand that waits for room in a socket which is still moving, as it does before a narrow link beyond the card.
func (u *uplink) backlogged(now time.Duration) bool {
	return len(u.held) > 0 || slices.ContainsFunc(u.senders, func(s *sender) bool {
		next, waits := s.queue.Next()
		atCard, _ := s.backlog()
		return waits && next.Urgency == piece.Demand && now-s.admittedAt < 2*stuckAfter || atCard > 0 && !u.stuck(s, now)
	})
}

// wait is how long the card needs for the demand that is held back.
func (u *uplink) wait() time.Duration {
	held := 0
	for _, s := range u.held {
		bytes, _ := s.queue.Demand()
		held += bytes
	}
	return time.Duration(float64(rateMemory) * float64(held) / max(u.recent, leastUplinkQueue))
}

// poll gives turns until the limit is reached. If the card ran dry meanwhile, the limit was too low, and doubles,
// unless the card is so slow that one piece outlasts many polls.
func (u *uplink) poll(now time.Duration) {
	u.measure(now)
	if u.card.hidden(now) && u.waits.overlong(u.queued, now) {
		u.rivals.sharedUntil, u.shared = now+sharedTime, true
	}
	if u.queued == 0 && !u.shared && u.patience() == stuckAfter {
		u.recent = float64(2 * u.limit() * int(rateMemory/uplinkQueue))
	}
	if u.queued >= u.limit() {
		return
	}
	slices.SortFunc(u.held, func(a, b *sender) int {
		x, y := a.queue.Foremost(), b.queue.Foremost()
		return cmp.Or(cmp.Compare(x.Urgency, y.Urgency), cmp.Compare(x.Asked, y.Asked))
	})
	u.held = slices.DeleteFunc(u.held, func(s *sender) bool {
		if u.queued >= u.limit() {
			return false
		}
		s.held = false
		if item, ok := s.queue.Next(); ok {
			s.credit = max(item.Size(), min(u.limit()/4, sendqueue.BatchBytes))
			u.queued += s.credit
			s.wake()
		}
		return true
	})
}
