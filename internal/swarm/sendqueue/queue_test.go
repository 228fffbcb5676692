package sendqueue

import (
	"slices"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/pace"
	"swarmboot/internal/swarm/wire"
)

const size = 128 << 10 // eight fill the first window

func push(l *Link, id byte, urgency piece.Urgency) bool {
	return l.Push(Item{Ref: piece.Ref{Name: piece.Name{id}, Size: size}, Urgency: urgency})
}

func drain(l *Link) (ids []byte) {
	for item, ok := l.Pop(); ok; item, ok = l.Pop() {
		ids = append(ids, item.Ref.Name[0])
		l.Sent(0)
	}
	return ids
}

func TestUrgentPiecesGoFirst(t *testing.T) {
	l := New(false).Open(func() {})
	for id, urgency := range []piece.Urgency{piece.Idle, piece.Bulk, piece.Bulk, piece.Bulk, piece.Soon, piece.Demand} {
		push(l, byte(id), urgency)
	}
	l.Apply(&wire.Message{Kind: wire.Promote, Name: piece.Name{3}, Urgency: piece.Demand}, 0)
	l.Apply(&wire.Message{Kind: wire.Cancel, Name: piece.Name{2}}, 0)
	if got, want := drain(l), []byte{5, 3, 4, 1, 0}; !slices.Equal(got, want) {
		t.Errorf("sent %v, want %v", got, want)
	}
}

// full returns a paced queue whose window the link greedy has filled.
func full(t *testing.T) (q *Queue, greedy, other *Link) {
	q = New(true)
	greedy, other = q.Open(func() {}), q.Open(func() {})
	for id := range byte(20) {
		push(greedy, id, piece.Bulk)
	}
	push(other, 100, piece.Bulk)
	if a, b := drain(greedy), drain(other); len(a) != 8 || len(b) != 0 {
		t.Fatalf("the window let %v and %v through", a, b)
	}
	return q, greedy, other
}

func TestWindowNeverHoldsDemandBack(t *testing.T) {
	_, _, other := full(t)
	push(other, 101, piece.Demand)
	if got := drain(other); !slices.Equal(got, []byte{101}) {
		t.Errorf("sent %v", got)
	}
}

func TestLinksTakeTurnsAtTheWindow(t *testing.T) {
	_, greedy, other := full(t)
	for range 2 {
		greedy.Apply(&wire.Message{Kind: wire.Got}, time.Millisecond)
	}
	if a, b := drain(greedy), drain(other); len(a) != 1 || len(b) != 1 {
		t.Errorf("the links got %v and %v", a, b)
	}
}

func TestRoomGoesToTheOtherLink(t *testing.T) {
	for name, makeRoom := range map[string]func(*Queue, *Link){
		"stall": func(q *Queue, _ *Link) { q.Tick(2 * stallTime) },
		"close": func(_ *Queue, l *Link) { l.Close() },
	} {
		q, greedy, other := full(t)
		makeRoom(q, greedy)
		if a, b := drain(greedy), drain(other); len(a) != 0 || len(b) != 1 {
			t.Errorf("%s: the links got %v and %v", name, a, b)
		}
	}
}

func TestQueueIsBounded(t *testing.T) {
	l := New(false).Open(func() {})
	for range MaxOpen {
		push(l, 1, piece.Bulk)
	}
	if push(l, 1, piece.Demand) || len(drain(l)) != MaxOpen {
		t.Error("a link must hold exactly MaxOpen requests")
	}
}

func TestQueuePinsBoundedMemory(t *testing.T) {
	l, data := New(false).Open(func() {}), make([]byte, size)
	for range 2 {
		for range 100 {
			l.Push(Item{Data: data})
		}
		pinned := 0
		for item, ok := l.Pop(); ok; item, ok = l.Pop() {
			pinned += len(item.Data)
		}
		if pinned != maxPinned {
			t.Errorf("the queue held %d bytes, want %d", pinned, maxPinned)
		}
	}
}

// A stalled link may recover, fill the window, and stall again; only a Tick can notice that.
func TestTicksGoOnWhileAStalledLinkOwesAcks(t *testing.T) {
	q, _, _ := full(t)
	q.Tick(2 * stallTime)
	if !q.NeedsTick() {
		t.Error("Tick asked for no other")
	}
}

func TestGuestsTakeTurns(t *testing.T) {
	l := New(false).Open(func() {})
	ask := func(guest wire.Guest, ids ...byte) {
		for _, id := range ids {
			l.Push(Item{Ref: piece.Ref{Name: piece.Name{id}}, Guest: guest})
		}
	}
	ask(1, 10, 11, 12, 13, 14)
	ask(2, 20, 21, 22)
	l.Pop()
	push(l, 30, piece.Bulk)
	l.Apply(&wire.Message{Kind: wire.Promote, Name: piece.Name{30}, Guest: 3}, 0)
	if got, want := drain(l), []byte{20, 11, 21, 30, 12, 22, 13, 14}; !slices.Equal(got, want) {
		t.Errorf("sent %v, want %v", got, want)
	}
}

func TestDemandAloneNeedsNoAck(t *testing.T) {
	l := New(true).Open(func() {})
	push(l, 1, piece.Demand)
	if _, ok := l.Pop(); !ok || l.Sent(0) {
		t.Error("the piece must leave without an ack")
	}
}

func TestPrefetchAtTheDiskLeavesRoomForDemand(t *testing.T) {
	l := New(false).Open(func() {})
	parkAll := func(urgency piece.Urgency) (parked []Item) {
		for id := range byte(2 * MaxParked) {
			push(l, id, urgency)
		}
		for item, ok := l.Pop(); ok; item, ok = l.Pop() {
			l.Park(item)
			parked = append(parked, item)
		}
		return parked
	}
	bulk, demand := parkAll(piece.Bulk), parkAll(piece.Demand)
	if len(bulk) != MaxParked/2 || len(demand) != MaxParked/2 {
		t.Fatalf("%d of prefetch and %d of demand went to the disk", len(bulk), len(demand))
	}
	l.Unpark(bulk[0])
	l.Unpark(demand[0])
	if item, _ := l.Pop(); item.Urgency != piece.Demand || !item.Parked {
		t.Errorf("first came %+v, want the demand that was read", item)
	}
}

// The cost of a piece must not grow with the number of links.
func BenchmarkPacedPieceAmong10000Links(b *testing.B) {
	q := New(true)
	links := make([]*Link, 10000)
	for i := range links {
		links[i] = q.Open(func() {})
	}
	for i := 0; b.Loop(); i += 7919 {
		l := links[i%len(links)]
		push(l, 0, piece.Bulk)
		drain(l)
		l.Apply(&wire.Message{Kind: wire.Got}, 0)
	}
}

func TestPrefetchThatTheWindowLetThroughCanStillBePromoted(t *testing.T) {
	l := New(true).Open(func() {})
	push(l, 1, piece.Bulk)
	l.Apply(&wire.Message{Kind: wire.Promote, Name: piece.Name{1}}, 0)
	push(l, 2, piece.Demand)
	if got := drain(l); !slices.Equal(got, []byte{1, 2}) || l.queue.inFlight != 0 {
		t.Errorf("sent %v, and %d bytes of the window are taken", got, l.queue.inFlight)
	}
}

func TestAFarSiteDoesNotHoldANearOnesWindow(t *testing.T) {
	sites := Sites{Paced: true}
	far, alsoFar, near := sites.Open("far", func() {}), sites.Open("far", func() {}), sites.Open("near", func() {})
	for range 1000 {
		far.Push(Item{Urgency: piece.Bulk})
	}
	for link, want := range map[*Link]bool{alsoFar: false, near: true} {
		link.Push(Item{Urgency: piece.Bulk})
		if _, due := link.Next(); due != want {
			t.Errorf("a piece is due: %v, want %v", due, want)
		}
	}
}

func TestCallersCannotAddSitesWithoutEnd(t *testing.T) {
	var sites Sites
	for i := range rune(2 * maxSites) {
		sites.Open(string(i), func() {}).Close()
	}
	if len(sites.queues) != maxSites {
		t.Errorf("there are %d queues", len(sites.queues))
	}
}

func TestOnlyAQueueOnTheWayOutShrinksTheWindow(t *testing.T) {
	const queue, wrap = 20 * time.Millisecond, 1 << 32 * time.Microsecond
	for name, c := range map[string]struct {
		out, back time.Duration
		clock     func(time.Duration) time.Duration // the caller's
		bulk      bool
		stumbles  bool // now and then the server is late for an ack, and the way out has emptied meanwhile
		shrinks   bool
	}{
		"on the way out":           {out: queue, clock: pace.Stamp, shrinks: true},
		"on the way back":          {back: queue, clock: pace.Stamp},
		"back, as the clock wraps": {back: queue, clock: func(t time.Duration) time.Duration { return pace.Stamp(t + wrap - time.Hour - time.Second) }},
		// N3320: slow start, behind an upload, kept the window at its least.
		"back, that slow start meets": {out: 2 * queue, back: queue, clock: pace.Stamp},
		"both ways, beyond that":      {out: 2 * queue, back: queue / 2, clock: pace.Stamp, shrinks: true},
		"both ways, and long":         {out: 4 * queue, back: 2 * queue, clock: pace.Stamp, shrinks: true},
		"both ways, in a storm":       {out: queue, back: queue, clock: pace.Stamp, bulk: true, shrinks: true},
		"back, in a storm":            {back: queue, clock: pace.Stamp, bulk: true},
		"out, from a busy server":     {out: queue, clock: pace.Stamp, bulk: true, stumbles: true, shrinks: true},
		"back, from 0.6.0":            {back: queue, clock: func(time.Duration) time.Duration { return 0 }, shrinks: true},
		"out, to a clock that drags":  {out: queue, clock: func(t time.Duration) time.Duration { return pace.Stamp(t - t/10_000) }, shrinks: true},
	} {
		q, now := New(true), time.Duration(0)
		l := q.Open(func() {})
		urgency := piece.Idle
		if c.bulk {
			urgency = piece.Bulk
		}
		trip := func(out, back time.Duration) {
			push(l, 0, urgency)
			l.Pop()
			l.Sent(now)
			stamp := c.clock(now + out + time.Millisecond)
			now += out + back + 2*time.Millisecond
			l.Apply(&wire.Message{Kind: wire.Got, Time: stamp}, now)
		}
		trip(0, 0)
		now += time.Hour
		if c.back > 0 {
			trip(0, 0)
		}
		before := q.window.Bytes
		for i := range 100 {
			if c.stumbles && i%8 == 0 {
				trip(0, queue)
			}
			trip(c.out, c.back)
		}
		if shrank := q.window.Bytes < before; shrank != c.shrinks {
			t.Errorf("with a queue %s, the window went from %d to %d", name, before, q.window.Bytes)
		}
	}
}
