package upload

import (
	"sync"
	"time"
)

const (
	// lapBytes are sent in one way, and timed. They are enough to tell the two ways apart, whose speeds differ by half or more.
	lapBytes = 16 << 20
	// warmUpBytes come before a lap in a new way, since they only fill or drain the buffers on the path.
	warmUpBytes = 8 << 20
	// relayGain is how many times as fast relaying must be, since it takes the origins' outgoing links from the hosts.
	relayGain = 1.3
	// firstStay is the laps between the first trial and the second. Each further stay is stayGrowth times as long.
	firstStay, stayGrowth = 16, 4
)

// A route says whether the pieces that every origin lacks go to one, which relays them, or straight to each. Relaying gains only if
// the publisher's own link is the limit, and nothing on this machine shows where the limit is. So the route times a lap in each way.
// It begins by relaying, which at worst loses a quarter, where the other way can lose half. See journal/relay-or-direct.md.
//
//	stay --the stay is over, unless the direct way keeps up--> trial of the other way --the quicker way--> stay
type route struct {
	mu     sync.Mutex
	direct bool
	left   int           // bytes until the lap ends; above lapBytes during the warm-up
	began  time.Time     // when the warm-up or the last lap ended
	behind bool          // the publisher has waited for the links since then
	rival  time.Duration // during a trial, the last lap in the other way
	stay   int           // laps before the next trial
	next   int           // the stay after that trial
}

func newRoute() *route { return &route{left: lapBytes + warmUpBytes, next: firstStay} }

func (r *route) relays() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.direct
}

// waited notes that every batch is on its way, and the publisher has another.
func (r *route) waited() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.behind = true
}

// passed counts bytes that have left for every origin.
func (r *route) passed(bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	warming := r.left > lapBytes
	r.left -= bytes
	if warming {
		if r.left <= lapBytes {
			r.beginLap()
		}
		return
	}
	took := time.Since(r.began)
	lost := r.rival > 0 && r.direct && r.behind && outruns(r.rival, took) // which may be plain before the lap's end
	if r.left > 0 && !lost {
		return
	}
	change := false
	switch {
	case r.rival > 0:
		change = lost || !r.direct && !outruns(took, r.rival)
		r.rival, r.stay, r.next = 0, r.next, r.next*stayGrowth
	case r.stay > 0:
		r.stay--
	case !r.direct || r.behind:
		change, r.rival = true, max(took, 1)
	}
	r.beginLap()
	if change {
		r.direct, r.left = !r.direct, lapBytes+warmUpBytes
	}
}

func (r *route) beginLap() { r.left, r.began, r.behind = lapBytes, time.Now(), false }

// outruns reports whether a relayed lap was enough quicker than a direct one.
func outruns(relayed, direct time.Duration) bool { return float64(direct) > relayGain*float64(relayed) }
