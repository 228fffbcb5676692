// Package precedence puts guests' reads before an origin's rereading of images, and before its copies to other origins.
// Every wait is bounded, so that both end on a farm that never rests. Placement does not come first, since jobs may be waiting for
// the image to be safe. See journal/rereading.md.
package precedence

import (
	"context"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/longlock"
	"swarmboot/internal/platform/pressure"
	"swarmboot/internal/platform/retry"
)

const (
	// toleratedDelay is how long guests' reads may take at the disk beside a rereading. A full queue of its windows takes 8 ms at 1 GB/s.
	toleratedDelay = 10 * time.Millisecond
	// toleratedUrgently is the same beside a release's. It is a tenth of the wait after which a host asks someone else.
	toleratedUrgently = 40 * time.Millisecond
	// longestYield leaves all rereading together a window of 1 MiB in that time, so that it ends on a farm that never rests.
	longestYield = 20 * time.Millisecond
	yieldStep    = 500 * time.Microsecond
	// servingTime is how long after a guest's request an origin counts as serving guests.
	servingTime = 50 * time.Millisecond
	// longestLinkYield leaves a copy half a megabyte a second on a link that guests keep full, so that its stream never stalls.
	longestLinkYield = 250 * time.Millisecond
	linkYieldStep    = 10 * time.Millisecond
	// guestsWaitTime is how long after a guest's request its piece may still be waiting for the link.
	guestsWaitTime = 2 * time.Second
)

// Load is what the piece server knows of guests' requests, and of the origin's network link.
type Load interface {
	SinceGuestAsked() time.Duration
	Backlogged() bool
}

// Guests decides when other work waits for guests.
type Guests struct {
	load              Load
	shortOfProcessors func(urgent bool) bool
	disk              latency        // of the reads for hosts
	yielding          longlock.Mutex // readers take turns to wait
}

// New watches a piece server.
func New(load Load) *Guests { return &Guests{load: load, shortOfProcessors: shortOfProcessors} }

func shortOfProcessors(urgent bool) bool {
	return pressure.Starved() || !urgent && pressure.Contended()
}

// TimeRead comes before a read of the disk for which a host is waiting, and done after it.
func (g *Guests) TimeRead() (done func()) {
	began := g.disk.begin()
	return func() { g.disk.end(began) }
}

// NewProof begins a rereading of a store that yields.
func (g *Guests) NewProof(st *store.Store) (*store.Proof, error) {
	proof, err := st.NewProof()
	if err == nil {
		proof.Yield = g.Yield
	}
	return proof, err
}

// Yield waits while guests are being served, and their reads wait too long for the disk or for a processor.
// They must bear more for an urgent rereading, since jobs wait for that too.
func (g *Guests) Yield(ctx context.Context, urgent bool) {
	tolerated := toleratedDelay
	if urgent {
		tolerated = toleratedUrgently
	}
	hurts := func() bool {
		return g.load.SinceGuestAsked() < servingTime && (g.disk.delay() > tolerated || g.shortOfProcessors(urgent))
	}
	if !hurts() {
		return
	}
	g.yielding.Lock()
	defer g.yielding.Unlock()
	for began := time.Now(); time.Since(began) < longestYield; {
		if !hurts() || !retry.Sleep(ctx, yieldStep) {
			return
		}
	}
}

// YieldLink holds a copy to another origin back while guests' pieces wait for the network. So the copy gets what they leave of the link.
func (g *Guests) YieldLink(ctx context.Context) {
	for began := time.Now(); time.Since(began) < longestLinkYield; {
		contested := g.load.SinceGuestAsked() < guestsWaitTime && g.load.Backlogged()
		if !contested || !retry.Sleep(ctx, linkYieldStep) {
			return
		}
	}
}
