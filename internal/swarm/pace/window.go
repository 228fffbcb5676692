// Package pace sizes the amount of prefetch in flight, so that it fills a link but not the
// link's queue, where a guest's read would have to wait behind it.
package pace

import "time"

// Window grows while transfers see little queueing and shrinks when they see more.
// It judges a round by its quickest transfer: a busy peer delays some, a full queue all.
type Window struct {
	Bytes    int // the current size, within [Min, Max]
	Min, Max int
	Target   time.Duration // the queueing to aim for

	roundStart time.Duration
	samples    int
	quickest   time.Duration
	limited    bool
}

// A round is long enough to show the effect of the last change, and has enough transfers for one to have met no busy peer.
const (
	roundTime    = 10 * time.Millisecond
	roundSamples = 16
)

// Limited notes that the window held something back. Only then is there reason to grow.
func (w *Window) Limited() { w.limited = true }

// Observe takes the time that one transfer spent in queues, and what it would have taken without them.
// On a long path a change shows only after that trip.
func (w *Window) Observe(now, queued, trip time.Duration) {
	if w.samples == 0 {
		w.roundStart, w.quickest = now, queued
	}
	w.samples++
	w.quickest = min(w.quickest, queued)
	if w.samples < roundSamples || now-w.roundStart < max(roundTime, trip) {
		return
	}
	switch {
	case w.quickest > w.Target:
		w.Bytes = max(w.Min, w.Bytes-w.Bytes/8)
	case w.limited && trip > roundTime && w.quickest < w.Target/2: // a long path has few rounds
		w.Bytes = min(w.Max, w.Bytes+w.Bytes/4)
	case w.limited:
		w.Bytes = min(w.Max, w.Bytes+w.Bytes/8)
	}
	w.samples, w.limited = 0, false
}

// Path remembers the shortest delay seen on one link.
type Path struct{ shortest time.Duration }

// Shortest is the delay with no queue, or 0 if none has been seen.
func (p *Path) Shortest() time.Duration { return p.shortest }

// Queued returns how much of a delay was spent in queues.
func (p *Path) Queued(delay time.Duration) time.Duration {
	delay = max(delay, 1)
	if p.shortest == 0 || delay < p.shortest {
		p.shortest = delay
	}
	return delay - p.shortest
}

// WayBack tells how long acks queue on their way, from the times at which they left. Such a queue, as an upload makes,
// lengthens every round trip, but no smaller window would shorten it.
type WayBack struct {
	offset uint32 // between the two clocks, in microseconds, by the quickest ack; it wraps as they do
	seenAt time.Duration
	seen   bool
}

// maxDrift bounds how far two clocks part in a second. The estimate fades at that rate, so that drift never passes for a queue.
const maxDrift = 200 * time.Microsecond

// Stamp returns what an ack says of the time at which it leaves. It is never 0, which stands for no time.
func Stamp(now time.Duration) time.Duration {
	return time.Duration(max(uint32(now.Microseconds()), 1)) * time.Microsecond
}

// Queued takes an ack's Stamp.
func (w *WayBack) Queued(now, stamp time.Duration) time.Duration {
	if stamp == 0 {
		return 0
	}
	offset := uint32((now - stamp).Microseconds())
	queued := time.Duration(int32(offset-w.offset))*time.Microsecond - (now-w.seenAt)/(time.Second/maxDrift)
	if w.seen && queued > 0 {
		return queued
	}
	*w = WayBack{offset, now, true}
	return 0
}
