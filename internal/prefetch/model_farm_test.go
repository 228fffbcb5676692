package prefetch

import (
	"container/heap"
	"context"
	"flag"
	"time"

	"swarmboot/internal/piece"
)

// The model's farm: a piece crosses the origins' link once, and then, after a latency, each host's link.
const linkRate = 115e6 // bytes a second

const hostWindow = 2 << 20 // prefetched bytes that a host has in flight

var (
	minLatency = flag.Duration("min-latency", 3*time.Millisecond, "the least that a fetch takes on idle links")
	maxLatency = flag.Duration("max-latency", 10*time.Millisecond, "the most")
)

type event struct {
	at   time.Duration
	seq  int
	call func()
}

// clock runs events in order of time.
type clock struct {
	now    time.Duration
	seq    int
	events []event
}

func (c *clock) Len() int      { return len(c.events) }
func (c *clock) Swap(i, j int) { c.events[i], c.events[j] = c.events[j], c.events[i] }
func (c *clock) Push(e any)    { c.events = append(c.events, e.(event)) }

func (c *clock) Less(i, j int) bool {
	a, b := c.events[i], c.events[j]
	return a.at < b.at || a.at == b.at && a.seq < b.seq
}

func (c *clock) Pop() any {
	last := c.events[len(c.events)-1]
	c.events = c.events[:len(c.events)-1]
	return last
}

func (c *clock) after(d time.Duration, call func()) {
	c.seq++
	heap.Push(c, event{c.now + d, c.seq, call})
}

func (c *clock) step() {
	e := heap.Pop(c).(event)
	c.now = e.at
	e.call()
}

// transfer is one piece on its way over one link.
type transfer struct {
	ref     piece.Ref
	urgency piece.Urgency
	queue   *queue // where it waits, if anywhere
	done    bool
	waiters []func()
}

func (t *transfer) then(call func()) {
	if t.done {
		call()
	} else {
		t.waiters = append(t.waiters, call)
	}
}

func (t *transfer) promote(u piece.Urgency) {
	if u < t.urgency {
		if t.urgency = u; t.queue != nil {
			t.queue.push(t)
		}
	}
}

// queue is first in, first out at each urgency.
type queue [piece.Urgencies][]*transfer

func (q *queue) push(t *transfer) { t.queue, q[t.urgency] = q, append(q[t.urgency], t) }

func (q *queue) pop(least piece.Urgency) *transfer {
	for u := range least + 1 {
		for len(q[u]) > 0 {
			t := q[u][0]
			if q[u] = q[u][1:]; t.queue == q {
				t.queue = nil
				return t
			}
		}
	}
	return nil
}

type link struct {
	clock     *clock
	transfers map[piece.Name]*transfer
	ready     queue
	busy      bool
	bytes     int64
}

func newLink(c *clock) *link { return &link{clock: c, transfers: map[piece.Name]*transfer{}} }

// transfer finds and promotes the piece's transfer, or makes one and puts it in q.
func (l *link) transfer(ref piece.Ref, u piece.Urgency, q *queue) *transfer {
	t := l.transfers[ref.Name]
	if t == nil {
		t = &transfer{ref: ref, urgency: u}
		l.transfers[ref.Name] = t
		q.push(t)
	}
	t.promote(u)
	return t
}

func (l *link) send() {
	if l.busy {
		return
	}
	if t := l.ready.pop(piece.Idle); t != nil {
		l.busy, l.bytes = true, l.bytes+int64(t.ref.Size)
		l.clock.after(time.Duration(float64(t.ref.Size)/linkRate*1e9), func() {
			l.busy, t.done = false, true
			for _, call := range t.waiters {
				call()
			}
			l.send()
		})
	}
}

// modelHost is a Swarm whose Prefetch takes modelled time. Get is immediate, but notes what was asked.
type modelHost struct {
	*link
	origin   *link
	source   piece.Source
	waiting  queue
	inFlight int64
	demanded []piece.Ref // index pages that a guest's lookup fetched
	calls    int
}

func (h *modelHost) request(ref piece.Ref, u piece.Urgency) *transfer {
	t := h.transfer(ref, u, &h.waiting)
	if !t.done && t.queue != &h.waiting {
		h.origin.transfer(ref, u, &h.origin.ready)
	}
	h.pump()
	return t
}

func (h *modelHost) pump() {
	for {
		least := piece.Bulk - piece.Urgency(min(2, h.inFlight/hostWindow)) // Soon may fill two windows.
		t := h.waiting.pop(least)
		if t == nil {
			return
		}
		h.inFlight += int64(t.ref.Size)
		t.then(func() {
			h.inFlight -= int64(t.ref.Size)
			h.pump()
		})
		h.origin.transfer(t.ref, t.urgency, &h.origin.ready).then(func() {
			h.clock.after(*minLatency+time.Duration(t.ref.Name.Key()%uint64(max(1, *maxLatency-*minLatency))), func() {
				h.ready.push(t)
				h.send()
			})
		})
		h.origin.send()
	}
}

func (h *modelHost) Prefetch(_ uint64, refs []piece.Ref, u piece.Urgency) {
	h.calls++
	for _, ref := range refs {
		h.request(ref, u)
	}
}

func (h *modelHost) Get(ctx context.Context, ref piece.Ref, need piece.Need) ([]byte, error) {
	if need.Urgency == piece.Demand {
		h.demanded = append(h.demanded, ref)
	}
	return h.source.Get(ctx, ref, need)
}

func (*modelHost) Forget(uint64)       {}
func (*modelHost) Expect([]piece.Ref)  {}
func (*modelHost) Busy(int)            {}
func (*modelHost) Has(piece.Name) bool { return false }
