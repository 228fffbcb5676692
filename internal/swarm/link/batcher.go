package link

import (
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/pace"
	"swarmboot/internal/swarm/wire"
)

const (
	// Prefetch is paced to queue for 2 ms, so twice that is a queue that demand has made.
	batchFrom = 4 * time.Millisecond
	// It is a tenth of a read's deadline. Twice as long, and for the queue's whole length, gained nothing.
	longestBatchWait = 40 * time.Millisecond
	// A timing this old says nothing of the queue, and a request this old has been dropped.
	timingLasts = 500 * time.Millisecond
)

// batcher makes requests to an origin wait for each other while the way there has a queue. An origin's costs are mostly
// by the packet, and it answers requests that came together in one write. They wait for half of the queue's length, so
// the queue never runs dry, and the wait ends with it. journal/gathering.md has the figures.
// Its outbox's lock guards it.
type batcher struct {
	send func() // writes what has gathered

	timer   *time.Timer // set while requests gather
	demand  *piece.Name // the first demand in the outbox
	timed   piece.Name  // a demand in flight, since timedAt
	timedAt time.Time   // zero if there is none
	path    pace.Path
	queued  time.Duration // what the last timed demand spent in queues, outside the origin's own process
	knownAt time.Time
}

// holds reports whether a message that has just been queued may wait. If so, send will follow.
func (g *batcher) holds(m *wire.Message, now time.Time) bool {
	if m.Kind == wire.Ask && m.Urgency == piece.Demand && g.demand == nil {
		g.demand = new(m.Name)
	}
	measured := m.Kind == wire.Ping || m.Kind == wire.Got
	if measured || g.queued < batchFrom || now.Sub(g.knownAt) > timingLasts {
		return false
	}
	if g.timer == nil {
		g.timer = time.AfterFunc(min(g.queued/2, longestBatchWait), g.send)
	}
	return true
}

// sent notes that the outbox has been emptied.
func (g *batcher) sent(now time.Time) {
	if g.timer != nil {
		g.timer.Stop()
	}
	if g.demand != nil && now.Sub(g.timedAt) > timingLasts {
		g.timed, g.timedAt = *g.demand, now
	}
	g.timer, g.demand = nil, nil
}

// received takes each message from the origin.
func (g *batcher) received(m *wire.Message, now time.Time) {
	if m.Name != g.timed || g.timedAt.IsZero() {
		return
	}
	if m.Kind == wire.Piece {
		g.queued, g.knownAt = g.path.Queued(now.Sub(g.timedAt)-m.Time), now
	}
	g.timedAt = time.Time{}
}
