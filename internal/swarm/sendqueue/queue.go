// Package sendqueue decides which requested piece a server sends next: the most urgent first, demand
// fairly among guests, and prefetch fairly among links. It does no I/O and is not safe for concurrent use.
package sendqueue

import (
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/pace"
)

const (
	// BatchBytes is how much a link sends in one turn, with one system call and one ack.
	BatchBytes = 128 << 10
	// TickInterval is how often a paced queue with pieces in flight needs a Tick. It is a quarter of stallTime.
	TickInterval = 25 * time.Millisecond
	// stallTime is how long a link may hold its part of the window up before it stops counting against the others.
	// It is far above a round trip, and is the least time after which a host suspects a peer.
	stallTime = 100 * time.Millisecond
	// standingAcks is how many acks in a row show that the way back has a queue. It is a round of the window.
	standingAcks = 16
)

// Queue holds what all of a server's links are waiting for.
//
// A paced queue also keeps the prefetch that is on the wire, over all links, within a window,
// and needs acks for it. Demand is never held back.
type Queue struct {
	window   *pace.Window // nil if not paced
	inFlight int          // bytes granted or sent to links that are not stalled
	// turns has, for each urgency of prefetch, the links that wait for the window, next first.
	turns [piece.Urgencies][]*Link
	owing []*Link // includes every link that has a part of the window

	backs [standingAcks]time.Duration // how long the latest acks queued on their way here
	acks  int
}

// New returns an empty queue.
func New(paced bool) *Queue {
	if !paced {
		return &Queue{}
	}
	// The target is a guest's wait behind prefetch. In that time, the least window fills 1 Gb/s, and the largest over 200.
	return &Queue{window: &pace.Window{Bytes: 1 << 20, Min: 256 << 10, Max: 64 << 20, Target: 2 * time.Millisecond}}
}

func (q *Queue) paced() bool { return q.window != nil }

// Open adds a link. wake is called whenever Pop may have something new for it, and must not call the queue.
func (q *Queue) Open(wake func()) *Link { return &Link{queue: q, wake: wake} }

// NeedsTick reports whether any link has a part of the window. A Push can make that so.
func (q *Queue) NeedsTick() bool { return len(q.owing) > 0 }

// Tick frees the parts of the window that stalled links hold.
func (q *Queue) Tick(now time.Duration) {
	q.owing = slices.DeleteFunc(q.owing, func(l *Link) bool { return !l.check(now) })
	q.grant()
}

// standingBack takes how long an ack queued, and returns the part that all of the latest did, as they do behind an upload.
// A lone late ack is no such sign. The server was then short of a processor, and the way out had emptied only for that reason.
// See journal/spare-threads.md.
func (q *Queue) standingBack(back time.Duration) time.Duration {
	q.backs[q.acks%standingAcks] = back
	q.acks++
	return slices.Min(q.backs[:])
}

// holdsBack reports whether any prefetch waits for the window.
func (q *Queue) holdsBack() bool {
	return slices.ContainsFunc(q.turns[:], func(links []*Link) bool { return len(links) > 0 })
}

// grant lets prefetch through while the window has room, a batch for each link in turn.
func (q *Queue) grant() {
	for urgency := piece.Soon; urgency <= piece.Idle; urgency++ {
		for len(q.turns[urgency]) > 0 {
			if q.inFlight >= q.window.Bytes {
				q.window.Limited()
				return
			}
			l := shift(&q.turns[urgency])
			l.hasTurn[urgency] = false
			if !l.stalled {
				l.grant(urgency, min(BatchBytes, q.window.Bytes/4))
				l.awaitTurn(urgency)
			}
		}
	}
}

func shift[T any](queue *[]T) T {
	var none T
	all := *queue
	first := all[0]
	all[0] = none
	if len(all) == 1 {
		*queue = all[:0] // so that a queue that is mostly empty needs no new memory
	} else {
		*queue = all[1:]
	}
	return first
}
