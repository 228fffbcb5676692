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
	// servingTime is how long after it has sent a piece an origin counts as serving hosts.
	servingTime = 20 * time.Millisecond
)

// precedence puts hosts' reads before the rereading of images. See journal/bootable-then-safe.md.
type precedence struct {
	diskReads atomic.Int32 // for hosts, under way

	yielding sync.Mutex // readers take turns to wait; guards the rest
	sent     int64      // pieces
	sentAt   time.Time  // when that count was last seen to rise
}

// readForHost is read for a host that is waiting.
func (o *Origin) readForHost(name piece.Name) ([]byte, error) {
	o.precedence.diskReads.Add(1)
	defer o.precedence.diskReads.Add(-1)
	return o.read(name)
}

// yieldToHosts waits while hosts need the disk, or are being served with no processor to spare.
func (o *Origin) yieldToHosts(ctx context.Context) {
	p := &o.precedence
	p.yielding.Lock()
	defer p.yielding.Unlock()
	for began := time.Now(); time.Since(began) < longestYield; {
		if sent := o.Stats().Pieces; sent != p.sent {
			p.sent, p.sentAt = sent, time.Now()
		}
		contested := p.diskReads.Load() > 0 || time.Since(p.sentAt) < servingTime && pressure.Contended()
		if !contested || !retry.Sleep(ctx, yieldStep) {
			return
		}
	}
}

func (o *Origin) newProof() (*store.Proof, error) {
	proof, err := o.store.NewProof()
	if err == nil {
		proof.Yield = o.yieldToHosts
	}
	return proof, err
}
