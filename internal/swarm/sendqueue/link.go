package sendqueue

import (
	"cmp"
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/pace"
	"swarmboot/internal/swarm/wire"
)

const (
	// MaxOpen bounds the requests that one link may have queued. It is above what a sound host's windows let it ask for at once.
	MaxOpen = 8192
	// MaxParked bounds one link's pieces that wait for the disk or have just come from it. Prefetch may take half.
	// So one link cannot take all of a server's reads, and its demand always finds a place.
	MaxParked = 32
	// maxPinned bounds the bytes that a link's queue keeps in memory. Further pieces are read from the store.
	// It is twice a host's window of demand, and keeps one that has stopped reading from holding much.
	maxPinned = 4 << 20
	// typicalSize stands for a size that the caller did not know. It is about a boot's average.
	typicalSize = 32 << 10
	// A link that has waited for its turn is in TCP's slow start, where a batch takes up to slowStartTrips further round trips.
	// maxSlowStart bounds the time that is put down to them, and so the queue that may hide behind it.
	slowStartTrips = 3
	maxSlowStart   = 60 * time.Millisecond
)

// Item is one piece to send.
type Item struct {
	Ref     piece.Ref
	Urgency piece.Urgency
	Guest   wire.Guest    // who waits for it, if it is demand
	Data    []byte        // shared, so only read; nil if it is to be read when its turn comes
	Asked   time.Duration // when the request arrived
	Origin  time.Duration // how long it has waited for an origin since
	Parked  bool          // it has been to the disk, so nil Data means that there is no copy
	Buffer  []byte        // that the disk was read into, to be recycled once the piece is written

	round  uint64 // demand leaves in rounds, and a guest has one piece in each
	charge int    // what it takes of the window
}

// Size is the piece's stored length, or a guess at it.
func (i Item) Size() int { return cmp.Or(int(i.Ref.Size), typicalSize) }

// Link is one caller's part of the queue.
type Link struct {
	queue   *Queue
	wake    func()
	waiting [piece.Urgencies][]Item
	hasTurn [piece.Urgencies]bool // it is in Queue.turns
	granted []Item                // prefetch that the window has let through
	loaded  []Item                // back from the disk, demand first
	parked  int                   // at the disk, or in loaded
	round   uint64                // of the demand last popped
	pinned  int                   // the bytes of Data in waiting
	closed  bool

	charged  int  // this link's part of the window; it counts in Queue.inFlight unless stalled
	batch    int  // the part of that which was popped since the last Sent
	pressing bool // not all that was popped since then is idle work
	sent     []sentBatch
	unsentAt time.Duration // the first Tick since the link last took a piece that was ready for it; 0 if there was none
	owing    bool          // it is in Queue.owing
	stalled  bool
	path     pace.Path
	wayBack  pace.WayBack
}

type sentBatch struct {
	charge int
	at     time.Duration
	idle   bool
}

// Close drops the link's requests.
func (l *Link) Close() {
	l.charge(-l.charged)
	l.waiting, l.granted, l.loaded, l.sent, l.closed = [piece.Urgencies][]Item{}, nil, nil, nil, true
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
	if item.Urgency == piece.Demand {
		l.deal(item)
	} else {
		l.waiting[item.Urgency] = append(l.waiting[item.Urgency], item)
	}
	if item.Urgency == piece.Demand || !l.queue.paced() {
		l.wake()
	} else {
		l.awaitTurn(item.Urgency)
		l.queue.grant()
	}
	return true
}

// deal puts demand at the end of the first round in which its guest has nothing.
func (l *Link) deal(item Item) {
	items := l.waiting[piece.Demand]
	item.round = l.round + 1
	for i := range slices.Backward(items) {
		if items[i].Guest == item.Guest {
			item.round = items[i].round + 1
			break
		}
	}
	at := len(items)
	for at > 0 && items[at-1].round > item.round {
		at--
	}
	l.waiting[piece.Demand] = slices.Insert(items, at, item)
}

// Apply acts on the caller's promotions, cancellations and acks, and ignores other messages.
func (l *Link) Apply(m *wire.Message, now time.Duration) {
	switch m.Kind {
	case wire.Promote:
		if item, ok := l.remove(m.Name); ok {
			item.Urgency, item.Guest = min(item.Urgency, m.Urgency), m.Guest
			l.Push(item)
		}
	case wire.Cancel:
		l.remove(m.Name)
	case wire.Got:
		l.got(now, m.Time)
	default:
	}
}

// remove takes a piece out of the queue, unless it has gone to the disk or the wire.
func (l *Link) remove(name piece.Name) (Item, bool) {
	for urgency := range l.waiting {
		if item, ok := take(&l.waiting[urgency], name); ok {
			l.pinned -= len(item.Data)
			return item, true
		}
	}
	item, ok := take(&l.granted, name)
	if ok {
		l.charge(-item.charge)
		item.charge = 0
		l.queue.grant()
	}
	return item, ok
}

func take(items *[]Item, name piece.Name) (Item, bool) {
	for i := range *items {
		if (*items)[i].Ref.Name == name {
			item := (*items)[i]
			*items = slices.Delete(*items, i, i+1)
			return item, true
		}
	}
	return Item{}, false
}

// Next returns the piece that Pop would return.
func (l *Link) Next() (Item, bool) {
	if line := l.nextLine(); line != nil {
		return (*line)[0], true
	}
	return Item{}, false
}

// Foremost is Next as the link ranks among others. Prefetch from the disk counts as demand, which it may have become, and which waits behind it.
func (l *Link) Foremost() Item {
	next, _ := l.Next()
	if next.Parked {
		next.Urgency = piece.Demand
	}
	return next
}

// Demand returns about how many bytes guests wait for, and when the piece that is next was asked for.
func (l *Link) Demand() (bytes int, since time.Duration) {
	next, due := l.Next()
	if !due || next.Urgency != piece.Demand {
		return 0, 0
	}
	return (len(l.waiting[piece.Demand]) + len(l.loaded)) * next.Size(), next.Asked
}

// nextLine returns the list whose first piece is due, if there is one.
func (l *Link) nextLine() *[]Item {
	switch {
	case len(l.loaded) > 0: // even prefetch, since a guest may have come to want it at the disk
		return &l.loaded
	case len(l.waiting[piece.Demand]) > 0 && l.parked < MaxParked:
		return &l.waiting[piece.Demand]
	case l.parked >= MaxParked/2:
		return nil
	case len(l.granted) > 0:
		return &l.granted
	}
	for urgency := range l.waiting {
		if len(l.waiting[urgency]) > 0 && !l.queue.paced() {
			return &l.waiting[urgency]
		}
	}
	return nil
}

// Pop returns the piece to send, refuse or Park now. Sent must follow each run of calls.
func (l *Link) Pop() (item Item, ok bool) {
	switch line := l.nextLine(); line {
	case nil:
		return Item{}, false
	case &l.loaded:
		item = shift(line)
		l.parked--
		l.unsentAt = 0
	case &l.granted:
		item = shift(line)
		l.unsentAt = 0
	case &l.waiting[piece.Demand]:
		item = l.next(piece.Demand)
		l.round = item.round
		if l.queue.holdsBack() { // then it takes the place of prefetch
			l.admit(&item)
		}
	default:
		item = l.next((*line)[0].Urgency)
	}
	l.batch += item.charge
	l.pressing = l.pressing || item.Urgency != piece.Idle
	return item, true
}

// Park sets aside a piece that was just popped, while it is read from the disk. Unpark or Withdraw must follow.
func (l *Link) Park(item Item) {
	l.parked++
	l.batch -= item.charge
}

// Unpark returns a piece to the head of the queue, with its Data if there is any.
func (l *Link) Unpark(item Item) {
	if l.closed {
		return
	}
	at := len(l.loaded)
	for at > 0 && l.loaded[at-1].Urgency > item.Urgency {
		at--
	}
	item.Parked = true
	l.loaded = slices.Insert(l.loaded, at, item)
	l.wake()
}

// Withdraw takes a parked piece out of the queue, and frees its place at the disk and its part of the window.
func (l *Link) Withdraw(item Item) {
	if l.closed {
		return
	}
	l.parked--
	l.charge(-item.charge)
	l.queue.grant()
	l.wake()
}

// Sent ends a batch. If it reports true, the caller must be asked for an ack.
func (l *Link) Sent(now time.Duration) (wantsAck bool) {
	idle := !l.pressing
	l.pressing = false
	if l.batch == 0 {
		return false
	}
	l.sent, l.batch = append(l.sent, sentBatch{l.batch, now, idle}), 0
	return true
}

// got takes the ack for the oldest batch.
func (l *Link) got(now, stamp time.Duration) {
	if len(l.sent) == 0 {
		return
	}
	oldest := shift(&l.sent)
	l.charge(-oldest.charge)
	l.setStalled(l.overdue(now))
	back := l.wayBack.Queued(now, stamp)
	standing := l.queue.standingBack(back)
	if oldest.idle { // TCP's own acks wait on the way back too, which makes the way out look long. In a storm, no queue may hide behind that.
		back += min(slowStartTrips*back, maxSlowStart)
	} else {
		back = standing
	}
	l.queue.window.Observe(now, l.path.Queued(now-oldest.at)-back, l.path.Shortest())
	l.queue.grant()
}

// awaitTurn joins the line for the window, if the link has a use for it.
func (l *Link) awaitTurn(urgency piece.Urgency) {
	if len(l.waiting[urgency]) > 0 && !l.hasTurn[urgency] && !l.stalled {
		l.hasTurn[urgency], l.queue.turns[urgency] = true, append(l.queue.turns[urgency], l)
	}
}

// grant lets about that many bytes of prefetch through.
func (l *Link) grant(urgency piece.Urgency, bytes int) {
	for bytes > 0 && len(l.waiting[urgency]) > 0 {
		item := l.next(urgency)
		l.admit(&item)
		l.granted, bytes = append(l.granted, item), bytes-item.charge
	}
	l.wake()
}

// admit charges a piece to the window.
func (l *Link) admit(item *Item) {
	item.charge = item.Size()
	l.charge(item.charge)
	if !l.owing {
		l.owing, l.queue.owing = true, append(l.queue.owing, l)
	}
}

// next takes the first waiting piece of an urgency.
func (l *Link) next(urgency piece.Urgency) Item {
	item := shift(&l.waiting[urgency])
	l.pinned -= len(item.Data)
	return item
}

// overdue reports that the caller is holding up its part of the window: it owes an ack, or it reads too little for more to be sent.
func (l *Link) overdue(now time.Duration) bool {
	return len(l.sent) > 0 && now-l.sent[0].at > stallTime || l.unsentAt != 0 && now-l.unsentAt > stallTime
}

// check reports whether the link still has a part of the window.
func (l *Link) check(now time.Duration) bool {
	if len(l.granted)+len(l.loaded) == 0 {
		l.unsentAt = 0
	} else if l.unsentAt == 0 {
		l.unsentAt = now
	}
	l.setStalled(l.charged > 0 && l.overdue(now))
	l.owing = l.charged > 0
	return l.owing
}

func (l *Link) charge(bytes int) {
	l.charged += bytes
	if !l.stalled {
		l.queue.inFlight += bytes
	}
}

func (l *Link) setStalled(stalled bool) {
	if stalled == l.stalled {
		return
	}
	charged := l.charged
	l.charge(-charged)
	l.stalled = stalled
	l.charge(charged)
	for urgency := piece.Soon; urgency <= piece.Idle; urgency++ {
		l.awaitTurn(urgency)
	}
}
