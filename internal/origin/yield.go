package origin

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/pressure"
	"swarmboot/internal/platform/retry"
)

const (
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

// precedence puts guests' reads before the rereading of images. Placement does not come first, since jobs may be waiting for
// the image to be safe. See journal/bootable-then-safe.md.
type precedence struct {
	diskReads atomic.Int32 // for hosts, under way
	yielding  sync.Mutex   // readers take turns to wait
}

// readForHost is read for a host that is waiting.
func (o *Origin) readForHost(name piece.Name) ([]byte, error) {
	o.precedence.diskReads.Add(1)
	defer o.precedence.diskReads.Add(-1)
	return o.read(name)
}

// yield waits while guests are being served, and either hosts need the disk or there is no processor to spare.
func (p *precedence) yield(ctx context.Context, sinceGuestAsked func() time.Duration) {
	p.yielding.Lock()
	defer p.yielding.Unlock()
	for began := time.Now(); time.Since(began) < longestYield; {
		contested := sinceGuestAsked() < servingTime && (p.diskReads.Load() > 0 || pressure.Contended())
		if !contested || !retry.Sleep(ctx, yieldStep) {
			return
		}
	}
}

// linkLoad is what the piece server knows of the origin's network link.
type linkLoad interface {
	SinceGuestAsked() time.Duration
	Backlogged() bool
}

// yieldLink holds a copy to another origin back while guests' pieces wait for the network. So the copy gets what they leave of the link.
func yieldLink(ctx context.Context, link linkLoad) {
	for began := time.Now(); time.Since(began) < longestLinkYield; {
		contested := link.SinceGuestAsked() < guestsWaitTime && link.Backlogged()
		if !contested || !retry.Sleep(ctx, linkYieldStep) {
			return
		}
	}
}

func (o *Origin) yieldToGuests(ctx context.Context) {
	o.precedence.yield(ctx, o.pieceServer.SinceGuestAsked)
}

func (o *Origin) newProof() (*store.Proof, error) {
	proof, err := o.store.NewProof()
	if err == nil {
		proof.Yield = o.yieldToGuests
	}
	return proof, err
}
