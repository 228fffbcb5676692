package prefetch

import (
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
)

// A stream that has gone on for long is a scan. It gets a window that follows its rate and the distance of the origins,
// as TCP's does, since maxWindow fills only a link that is short. See journal/long-links.md.
const (
	scanStart     = 2 << 20   // a stream is a scan once it has read this much, which few of a boot's files have
	maxScanWindow = 256 << 20 // fills 10 Gb/s at 30 ms
	// scanTrips is how many round trips of a scan's reading are kept ahead of it. One is on the wire, and the others cover
	// the window's steps and the pieces that come out of order, and let the rate grow.
	scanTrips = 4
	// leastSpan, over which a rate is measured, holds several of a guest's reads.
	leastSpan = 20 * time.Millisecond
)

// scanLimits is what a host adds to the sizing of a scan's window. Image implements it.
type scanLimits interface {
	distance() time.Duration
	lead() int64
}

func (m *Image) distance() time.Duration { return m.Swarm.Distance() }

// scan measures how fast a stream moves forward.
type scan struct {
	since       time.Time // the start of this span
	span        time.Duration
	front, hits int64 // the stream's at that time
	reach       int64 // what it reads in scanTrips
}

// scanWindow returns how far a scan should read ahead, or 0 for another stream. A scan may end at any time, and the
// window is then fetched in vain, so it is at most half of what the scan has read.
func (s *stream) scanWindow(e index.Entry, now time.Time, host scanLimits) int64 {
	if s.hits < scanStart {
		return 0
	}
	if took := now.Sub(s.scan.since); took > s.scan.span {
		trip := host.distance()
		moved := min(e.End()-s.scan.front, s.hits-s.scan.hits) // so neither leaps nor reads at random count
		reach := int64(float64(moved) * scanTrips * trip.Seconds() / took.Seconds())
		s.scan = scan{since: now, span: max(trip, leastSpan), front: max(e.End(), s.scan.front), hits: s.hits, reach: max(reach, s.scan.reach*3/4)}
	}
	return min(s.scan.reach, s.hits/2, maxScanWindow, host.lead())
}

// loadIndex has the index pages of a range fetched, unless the guest's last such call is still at work.
// Without them a scan's window would stand still for a round trip at each leaf.
func (g *Guest) loadIndex(x extent) {
	m := g.image
	if x.start >= x.end || !g.loading.CompareAndSwap(false, true) {
		return
	}
	m.workers.Go(func() {
		defer g.loading.Store(false)
		_, _ = m.Index.Lookup(m.ctx, piece.Need{Urgency: piece.Soon}, nil, x.start, x.end-x.start) // the guest's own read reports any failure
	})
}
