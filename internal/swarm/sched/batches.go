package sched

import (
	"slices"
	"time"

	"swarmboot/internal/image/piece"
)

// An exchange of messages costs both hosts more processor time than a piece's bytes do. Bulk prefetch is in no hurry,
// so it travels in batches: it is asked for a batch at a time, and a relay passes it on a batch at a time. See journal/batches.md.
const batchBytes = 128 << 10

// startBulk gives the lanes their turns. One that is half empty is filled, with at least a batch. In a long row, the window
// holds fewer batches than there are lanes, so the others wait. This host's own lane never does, since the whole row waits for it.
func (s *Scheduler) startBulk() {
	b := &s.backlog
	free := s.freeWindow()
	for i, first := 0, b.nextTurn; i < len(b.lanes); i++ {
		at := (first + i) % len(b.lanes)
		l := b.lanes[at]
		hasTurn := l.own || free > 0 && !s.starved()
		if !hasTurn || len(l.queues[piece.Bulk]) == 0 || !s.halfEmpty(l) || s.world.Congested() {
			continue
		}
		before := l.inFlight
		s.start(l, piece.Bulk, max(s.laneWindow(l), before+batchBytes))
		if !l.own && l.inFlight > before {
			free, l.turnAt, b.nextTurn = free-(l.inFlight-before), s.now, at+1
		}
	}
}

// halfEmpty counts a batch as half of a window that spans a long route. That must stay full, and a larger burst would queue behind itself.
func (s *Scheduler) halfEmpty(l *lane) bool {
	window := s.laneWindow(l)
	return l.inFlight <= window/2 || s.routeDistance() > 0 && l.inFlight <= window-batchBytes
}

// freeWindow is what the lanes leave of the window. After a tick, a slow delegate keeps no more of it than its own part.
func (s *Scheduler) freeWindow() int {
	window := s.backlog.window.Bytes
	free := window
	for _, l := range s.backlog.lanes {
		if l.own || s.now-l.turnAt >= TickInterval {
			free -= min(l.inFlight, l.partOf(window))
		} else {
			free -= l.inFlight
		}
	}
	return free
}

// batch is the bulk pieces that have arrived for a client that waits for more.
type batch struct {
	client Client
	pieces []relayedPiece
	bytes  int
}

type relayedPiece struct {
	ref              piece.Ref
	data             []byte
	since, forOrigin time.Duration
}

// passOn gives a waiter its piece. Bulk is kept until there is a batch, until the client waits for nothing else, or until the next tick.
func (s *Scheduler) passOn(w waiter, ref piece.Ref, data []byte, forOrigin time.Duration) {
	s.release(w.client)
	i := s.batchFor(w.client)
	if w.urgency != piece.Bulk {
		w.client.Upload(ref, w.urgency, w.guest, data, s.now-w.since, forOrigin)
	} else {
		if i < 0 {
			i, s.batches = len(s.batches), append(s.batches, batch{client: w.client})
		}
		b := &s.batches[i]
		b.pieces, b.bytes = append(b.pieces, relayedPiece{ref, data, w.since, forOrigin}), b.bytes+len(data)
	}
	if i >= 0 && (s.batches[i].bytes >= batchBytes || s.relayed[w.client] == 0) {
		s.sendBatch(i)
	}
}

func (s *Scheduler) batchFor(c Client) int {
	return slices.IndexFunc(s.batches, func(b batch) bool { return b.client == c })
}

// hurry sends a client's batch if it has the piece.
func (s *Scheduler) hurry(c Client, name piece.Name) {
	if i := s.batchFor(c); i >= 0 && slices.ContainsFunc(s.batches[i].pieces, func(p relayedPiece) bool { return p.ref.Name == name }) {
		s.sendBatch(i)
	}
}

func (s *Scheduler) sendBatch(i int) {
	for _, p := range s.batches[i].pieces {
		s.batches[i].client.Upload(p.ref, piece.Bulk, 0, p.data, s.now-p.since, p.forOrigin)
	}
	s.batches = slices.Delete(s.batches, i, i+1)
}

func (s *Scheduler) sendBatches() {
	for len(s.batches) > 0 {
		s.sendBatch(0)
	}
}
