package upload

import (
	"testing"
	"testing/synctest"
	"time"
)

// links are the MB a second of an image that reach every origin in each way, and that the publisher can make.
type links struct{ relayed, direct, made float64 }

// carry sends so many batches, and returns how many were relayed, and the time taken over that of the better way.
func (l links) carry(r *route, batches int) (relayed int, slowdown float64) {
	at := func(rate float64) time.Duration { return time.Duration(batchBytes * 1e3 / min(rate, l.made)) }
	began := time.Now()
	for range batches {
		rate := l.direct
		if r.relays() {
			rate, relayed = l.relayed, relayed+1
		}
		if rate < l.made {
			r.waited()
		}
		time.Sleep(at(rate))
		r.passed(batchBytes)
	}
	return relayed, float64(time.Since(began)) / float64(time.Duration(batches)*at(max(l.relayed, l.direct)))
}

var (
	slowPublisher = links{relayed: 120, direct: 60, made: 500}
	slowOrigins   = links{relayed: 45, direct: 60, made: 500}
)

func TestPiecesAreRelayedOnlyIfThePublishersLinkIsTheLimit(t *testing.T) {
	const batches = 500
	for name, c := range map[string]struct {
		links
		relays bool
	}{
		"the publisher's link":           {slowPublisher, true},
		"the origins' links":             {slowOrigins, false},
		"the origins' links, either way": {links{relayed: 60, direct: 60, made: 500}, false},
		"the publisher's processors":     {links{relayed: 1000, direct: 500, made: 100}, false},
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
