package sched

import "time"

const (
	// initialWindow is one read of the largest size that is promised, and leastWindow about one piece.
	initialWindow, leastWindow = 256 << 10, 64 << 10
	// demandWindow fills 10 Gb/s at a round trip of 1.6 ms. More would only lengthen a light guest's wait beside a greedy one.
	demandWindow = 2 << 20
	// queueTarget is about what a switch can hold. A longer queue waits on single connections, and longest on the unluckiest.
	queueTarget = 40 * time.Millisecond
)

// window bounds the bytes that this host's guests and their guesses have in flight. What has been asked for is soon in the
// senders' kernels, where it can be neither overtaken nor withdrawn.
type window struct {
	bytes     int
	spanStart time.Duration
	arrived   int // bytes since then
}

// openWindow takes the size of any piece that has arrived. While guests keep up, the window is the most that the host has
// received in one short span, and a little more. A span holds two round trips, so the window doubles in each until the link is full.
func (s *Scheduler) openWindow(bytes int) {
	w := &s.window
	if s.now-w.spanStart > queueTarget+2*s.routeDistance()+s.slack {
		w.spanStart, w.arrived = s.now, 0
	}
	w.arrived += bytes
	if !s.behind {
		w.bytes = max(w.bytes, initialWindow+w.arrived)
	}
}

// steerWindow takes how long a guest's piece took. While guests are behind, the window halves or grows by a step in each
// round trip, as TCP's does, so that hosts converge on equal shares of whichever link is full.
func (s *Scheduler) steerWindow(f *fetch, took time.Duration) {
	switch w := &s.window; {
	case !s.behind:
	case took > queueTarget+s.routeDistance()+s.slack:
		w.bytes = max(s.guestsWindow()-f.charge()/2, leastWindow)
	default:
		w.bytes += s.forDistance(leastWindow) * f.charge() / w.bytes
	}
}

// forDistance adds as many bytes again for every 10 ms of a route's length.
func (s *Scheduler) forDistance(bytes int) int { return bytes * int(1+s.routeDistance()/(prompt/10)) }

// guestsWindow is the part of the window that guests may fill.
func (s *Scheduler) guestsWindow() int { return min(s.window.bytes, s.forDistance(demandWindow)) }

// speculationWindow is what the guests' own pieces leave of the window.
func (s *Scheduler) speculationWindow() int {
	left := s.window.bytes
	for _, fl := range s.flows {
		left -= fl.inFlight
	}
	return left
}
