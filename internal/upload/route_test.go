package upload

import (
	"testing"
	"testing/synctest"
	"time"
)

// links are the MB a second of an image that reach every origin in each way, and that the publisher can make.
type links struct{ relayed, direct, made float64 }

// carry sends so many batches, and returns how many were relayed, and the time taken over that of the better way.
// On full links, a batch has its way chosen while several before it are still being written.
func (l links) carry(r *route, batches int) (relayed int, slowdown float64) {
	at := func(rate float64) time.Duration { return time.Duration(batchBytes * 1e3 / rate) }
	began := time.Now()
	var writing []bool
	for passed := range batches {
		if len(writing) == 0 {
			writing = append(writing, r.relays())
		}
		rate := l.direct
		if writing[0] {
			rate, relayed = l.relayed, relayed+1
		}
		for rate < l.made && len(writing) < min(3, batches-passed) {
			writing = append(writing, r.relays())
		}
		time.Sleep(at(rate))
		r.passed(writing[0], batchBytes)
		time.Sleep(at(l.made) - at(rate))
		writing = writing[1:]
	}
	return relayed, float64(time.Since(began)) / float64(time.Duration(batches)*at(min(l.made, max(l.relayed, l.direct))))
}

var (
	slowPublisher = links{relayed: 120, direct: 60, made: 500}
	slowOrigins   = links{relayed: 45, direct: 60, made: 500}
)

func TestPiecesGoDirectlyOnlyIfTheOriginsLinksAreTheLimit(t *testing.T) {
	const batches = 500
	for name, c := range map[string]struct {
		links
		relays bool
	}{
		"the publisher's link":           {slowPublisher, true},
		"the origins' links":             {slowOrigins, false},
		"the origins' links, either way": {links{relayed: 60, direct: 60, made: 500}, false},
		"the publisher's processors":     {links{relayed: 1000, direct: 500, made: 100}, true},
		"both of the publisher's":        {links{relayed: 120, direct: 60, made: 115}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			relayed, slowdown := c.carry(newRoute(), batches)
			if c.relays && relayed < batches*9/10 || !c.relays && relayed > batches/10 || slowdown > 1.05 {
				t.Errorf("with %s as the limit, %d batches were relayed, in %.2f times the best time", name, relayed, slowdown)
			}
		})
	}
}

func TestTheRouteFollowsALimitThatMoves(t *testing.T) {
	for _, order := range [][]links{{slowPublisher, slowOrigins}, {slowOrigins, slowPublisher}} {
		synctest.Test(t, func(t *testing.T) {
			r := newRoute()
			order[0].carry(r, 100)
			if _, slowdown := order[1].carry(r, 1000); slowdown > 1.15 {
				t.Errorf("after a change to %+v, it took %.2f times the best time", order[1], slowdown)
			}
		})
	}
}
