package sched

import (
	"slices"
	"time"

	"swarmboot/internal/swarm/wire"
)

// A deadline catches what health cannot see: a route on which every peer seems to be at work.
const (
	// readDeadline runs from the start of a guest's read, across its index pages and pieces.
	readDeadline = 400 * time.Millisecond
	// fetchDeadline is for prefetch, and for what is relayed: the guest's own host keeps its deadline.
	fetchDeadline = 3 * time.Second
	// Both double each time that they pass, and grow by this many times the origins' queue.
	// Asking a busy origin for second copies would make all reads late.
	queueWeight = 4
	// A queue comes and goes, so earlier pings count too, but as no slower than this.
	maxPastPing = 50 * time.Millisecond
)

// startDeadline notes that a guest on this host waits for the fetch, in a read that began at since.
// However old the read, each of its pieces gets a moment on its route.
func (s *Scheduler) startDeadline(f *fetch, since time.Duration) {
	if since = max(since, s.now-readDeadline+minPatience); !f.guestWaits {
		f.guestWaits, f.since, f.missed = true, since, 0
	} else if f.missed == 0 {
		f.since = min(f.since, since)
	}
}

// keepDeadline asks one more peer each time that a deadline passes: for a guest, an origin if it can.
func (s *Scheduler) keepDeadline(f *fetch) {
	limit, age := fetchDeadline, s.now-f.since
	if f.guestWaits {
		limit = readDeadline
	}
	if f.urgency == queued || age < limit/2 {
		return
	}
	for _, p := range s.peers.origins {
		s.probe(p, f.since) // so that their queues are known in time
	}
	if s.behind = s.behind || f.guestWaits && age >= limit; age < limit<<min(f.missed, 6)+queueWeight*s.originQueue() {
		return
	}
	f.since = s.now
	f.missed++
	if p := s.origin(f, true); p != nil && f.guestWaits {
		s.ask(f, p, wire.Insist)
	} else if s.hopeful(f) {
		s.askNext(f)
	}
}

// originQueue is how long guests' pieces now take at the least busy origin. A pong passes the
// origin's own queue, and is taken to see half of the wait.
func (s *Scheduler) originQueue() time.Duration {
	shortest := time.Duration(-1)
	for _, p := range s.peers.origins {
		queue := max(0, p.busyUntil-s.now, 2*(max(p.lastPing, min(p.pingTook, maxPastPing), s.lag(p))-p.distance))
		if p.state == linked && (shortest < 0 || queue < shortest) {
			shortest = queue
		}
	}
	return max(shortest, 0)
}

// dismissReaders fails the readers whose patience has run out. It runs only while no origin that
// may have the piece is linked, and not while this host's own link crawls, so a long queue fails nobody.
func (s *Scheduler) dismissReaders(f *fetch) {
	hope := slices.ContainsFunc(s.peers.origins, func(p *peer) bool {
		return (p.state == linked || s.crawling()) && !slices.Contains(f.lacking, p)
	})
	for i := len(f.readers) - 1; i >= 0; i-- {
		if r := &f.readers[i]; hope {
			r.hopeAt = s.now
		} else if s.config.Patience > 0 && s.now-r.hopeAt >= s.config.Patience {
			r.Fail()
			f.dropReader(i)
		}
	}
}
