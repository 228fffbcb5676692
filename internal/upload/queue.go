// Package upload decides which requested piece a server sends next: the most urgent first, and
// fairly among links. It does no I/O and is not safe for concurrent use.
package upload

import (
	"slices"
	"time"

	"swarmboot/internal/pace"
	"swarmboot/internal/piece"
	"swarmboot/internal/wire"
)

const (
	// MaxOpen bounds the requests that one link may have queued.
	MaxOpen = 8192
	// maxPinned bounds the bytes that a link's queue keeps in memory. Further pieces are read from the store.
	maxPinned = 4 << 20
	// TickInterval is how often a paced queue with pieces in flight needs a Tick.
	TickInterval = 25 * time.Millisecond
	// stallTime is how long a receipt may take before its link stops counting against the others.
	stallTime = 100 * time.Millisecond
	// typicalSize stands for a size that the caller did not know.
	typicalSize = 32 << 10
)

// Item is one piece to send.
type Item struct {
	Ref     piece.Ref
	Urgency piece.Urgency
	Data    []byte        // nil if it is to be read when its turn comes
	Asked   time.Duration // when the request arrived
}

// Queue holds what all of a server's links are waiting for.
//
// A paced queue also keeps the prefetch that is on the wire, over all links, within a window,
// and needs a receipt for every piece. Demand is never held back.
type Queue struct {
	window   *pace.Window // nil if not paced
	inFlight int          // bytes granted or sent to links that are not stalled
	links    []*Link      // in order of their turns
}

// New returns an empty queue.
func New(paced bool) *Queue {
	if !paced {
		return &Queue{}
	}
	return &Queue{window: &pace.Window{Bytes: 1 << 20, Min: 256 << 10, Max: 64 << 20, Target: 2 * time.Millisecond}}
}

// Paced reports whether pieces need receipts.
func (q *Queue) Paced() bool { return q.window != nil }

// Link is one caller's part of the queue.
type Link struct {
	queue   *Queue
	wake    func()
	waiting [piece.Urgencies][]Item
	granted []Item // prefetch that the window has let through
	sent    []receipt
	charged int // this link's bytes in granted and sent
	pinned  int // the bytes of Data in waiting
	stalled bool
	path    pace.Path
}

type receipt struct {
	size int
	at   time.Duration
}

// Open adds a link. wake is called whenever Pop may have something new for it.
func (q *Queue) Open(wake func()) *Link {
	l := &Link{queue: q, wake: wake}
	q.links = append(q.links, l)
	return l
}

// Close drops the link's requests.
func (l *Link) Close() {
	l.charge(-l.charged)
	l.waiting, l.granted, l.sent = [piece.Urgencies][]Item{}, nil, nil
	l.queue.links = slices.DeleteFunc(l.queue.links, func(other *Link) bool { return other == l })
	l.queue.grant()
}

// Push queues a piece, unless the link already has MaxOpen.
func (l *Link) Push(item Item) bool {
	open := len(l.granted) + len(l.sent)
	for _, items := range l.waiting {
		open += len(items)
	}
	if open >= MaxOpen {
		return false
	}
	if l.pinned >= maxPinned {
		item.Data = nil
	}
	l.pinned += len(item.Data)
	l.waiting[item.Urgency] = append(l.waiting[item.Urgency], item)
	if item.Urgency == piece.Demand || !l.queue.Paced() {
		l.wake()
	} else {
		l.queue.grant()
	}
	return true
}

// Apply acts on the caller's promotions, cancellations and receipts, and ignores other messages.
func (l *Link) Apply(m *wire.Message, now time.Duration) {
	switch m.Kind {
	case wire.Promote:
		if item, ok := l.remove(m.Name); ok {
			item.Urgency = min(item.Urgency, m.Urgency)
			l.Push(item)
		}
	case wire.Cancel:
		l.remove(m.Name)
	case wire.Got:
		l.got(now)
	default:
	}
}

// remove takes a piece out of the queue, unless it is about to be sent.
func (l *Link) remove(name piece.Name) (Item, bool) {
	for urgency, items := range l.waiting {
		for i := range items {
			if items[i].Ref.Name == name {
				item := items[i]
				l.pinned -= len(item.Data)
				l.waiting[urgency] = slices.Delete(items, i, i+1)
				return item, true
			}
		}
	}
	return Item{}, false
}

// Pop returns the piece to send now. If the queue is paced, a receipt or Unsent must follow.
func (l *Link) Pop(now time.Duration) (Item, bool) {
	if !l.queue.Paced() {
		for urgency := range l.waiting {
			if len(l.waiting[urgency]) > 0 {
				return l.next(piece.Urgency(urgency)), true
			}
		}
		return Item{}, false
	}
	var item Item
	switch {
	case len(l.waiting[piece.Demand]) > 0:
		item = l.next(piece.Demand)
		l.charge(item.size())
	case len(l.granted) > 0:
		item = shift(&l.granted)
	default:
		return Item{}, false
	}
	l.sent = append(l.sent, receipt{item.size(), now})
	return item, true
}

// Unsent says that the piece last popped could not be read, so that no receipt will come.
func (l *Link) Unsent() {
	if last := len(l.sent) - 1; last >= 0 {
		l.charge(-l.sent[last].size)
		l.sent = l.sent[:last]
		l.setStalled(l.stalled && last > 0)
		l.queue.grant()
	}
}

// got takes the receipt for the oldest piece sent.
func (l *Link) got(now time.Duration) {
	if len(l.sent) == 0 {
		return
	}
	oldest := shift(&l.sent)
	l.charge(-oldest.size)
	l.setStalled(l.overdue(now))
	l.queue.window.Observe(now, l.path.Queued(now-oldest.at))
	l.queue.grant()
}

// Tick finds the links whose receipts are overdue, and reports whether any are outstanding.
func (q *Queue) Tick(now time.Duration) (again bool) {
	for _, l := range q.links {
		l.setStalled(l.overdue(now))
		again = again || len(l.sent) > 0
	}
	q.grant()
	return again
}

// grant lets prefetch through while the window has room. A link that gets some goes to the back.
func (q *Queue) grant() {
	for urgency := piece.Soon; q.Paced() && urgency <= piece.Idle; {
		if q.inFlight >= q.window.Bytes {
			q.window.Limited()
			return
		}
		i := slices.IndexFunc(q.links, func(l *Link) bool { return len(l.waiting[urgency]) > 0 && !l.stalled })
		if i < 0 {
			urgency++
			continue
		}
		l := q.links[i]
		q.links = append(slices.Delete(q.links, i, i+1), l)
		item := l.next(urgency)
		l.granted = append(l.granted, item)
		l.charge(item.size())
		l.wake()
	}
}

// next takes the oldest waiting piece of an urgency.
func (l *Link) next(urgency piece.Urgency) Item {
	item := shift(&l.waiting[urgency])
	l.pinned -= len(item.Data)
	return item
}

func (l *Link) overdue(now time.Duration) bool {
	return len(l.sent) > 0 && now-l.sent[0].at > stallTime
}

func (l *Link) charge(bytes int) {
	l.charged += bytes
	if !l.stalled {
		l.queue.inFlight += bytes
	}
}

func (l *Link) setStalled(stalled bool) {
	charged := l.charged
	l.charge(-charged)
	l.stalled = stalled
	l.charge(charged)
}

func (item *Item) size() int {
	if item.Ref.Size == 0 {
		return typicalSize
	}
	return int(item.Ref.Size)
}

func shift[T any](queue *[]T) T {
	var none T
	first := (*queue)[0]
	(*queue)[0] = none
	*queue = (*queue)[1:]
	return first
}
