package upload

import (
	"sync"
	"time"
)

const (
	// A lap is sent in one way, and timed. It has lapBytes, and lasts for lapTime, which outlasts a burst of new pieces.
	lapBytes, lapTime = 16 << 20, 200 * time.Millisecond
	// warmUpBytes come before a lap in a new way, since they only fill the buffers on the path.
	warmUpBytes = 8 << 20
	// fullLinks is the share of a lap for which batches must have waited for the links, if another way is to be tried.
	fullLinks = 0.9
	// relayGain is how many times as fast relaying must be on full links, since it takes the origins' outgoing ones from the hosts.
	relayGain = 1.2
	// shortStay is the laps from one trial to the next. It never grows for the direct way, which can lose half by a wrong verdict,
	// and whose trials cost little. A relay that has kept its place stays twice as long as before.
	shortStay = 20
)

// A route says whether the pieces that every origin lacks go to one, which relays them, or straight to each. Relaying saves the
// publisher's link and processors. The direct way gains only if the origins' links are the limit, and nothing on this machine shows
// where the limit is. So while the links are full, the route times a lap in each way. See journal/relay-or-direct.md.
//
//	stay --the stay is over, and the way is direct or the links are full--> trial of the other way --the better way--> stay
type route struct {
	mu      sync.Mutex
	direct  bool
	writing map[bool]int // the batches that are being written, by whether they are relayed
	stirred time.Time    // when that last changed
	lap     lap
	rival   float64 // during a trial, the pace of the last lap in the other way
	stay    int     // laps before the next trial
	stayed  int     // the length of the last stay
}

type lap struct {
	bytes      int           // negative during a warm-up
	took, busy time.Duration // in all, and while a batch was being written
}

// pace is the links' time for a byte. It leaves out any wait for the publisher. Early in a lap, it is the least that it can become.
func (l lap) pace() float64 { return float64(l.busy+1) / float64(max(l.bytes, lapBytes)) }

func (l lap) isFull() bool { return float64(l.busy) >= fullLinks*float64(l.took) }

func newRoute() *route {
	return &route{writing: map[bool]int{}, stirred: time.Now(), lap: lap{bytes: -warmUpBytes}, stayed: shortStay}
}

// relays chooses the way of a batch that is about to be written. It must then be counted as passed.
func (r *route) relays() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.count(!r.direct, 1)
	return !r.direct
}

func (r *route) count(relayed bool, batches int) {
	since := time.Since(r.stirred)
	r.stirred, r.lap.took = r.stirred.Add(since), r.lap.took+since
	if r.writing[true]+r.writing[false] > 0 {
		r.lap.busy += since
	}
	r.writing[relayed] += batches
}

// passed counts bytes that have left for every origin. A warm-up lasts while batches of the other way share the links.
func (r *route) passed(relayed bool, bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.count(relayed, -1)
	if relayed == r.direct {
		return
	} else if r.lap.bytes < 0 {
		r.lap = lap{bytes: min(r.lap.bytes+bytes, -r.writing[r.direct])}
		return
	}
	r.lap.bytes += bytes
	lost := r.rival > 0 && r.direct && r.lap.pace() > relayGain*r.rival // which may be plain before the lap's end
	if lost || r.lap.bytes >= lapBytes && r.lap.took >= lapTime {
		r.endLap(lost)
	}
}

func (r *route) endLap(lost bool) {
	change := false
	switch {
	case r.rival > 0:
		// A direct lap that left the links idle says nothing of their limit, so relaying comes back.
		change = r.direct && (lost || !r.lap.isFull()) || !r.direct && r.lap.isFull() && r.rival <= relayGain*r.lap.pace()
		r.stayed *= 2
		if !change || !r.direct {
			r.stayed = shortStay
		}
		r.rival, r.stay = 0, r.stayed
	case r.stay > 0:
		r.stay--
	case r.direct || r.lap.isFull():
		change, r.rival = true, r.lap.pace()
	}
	r.lap = lap{}
	if change {
		r.direct, r.lap.bytes = !r.direct, -warmUpBytes
	}
}
