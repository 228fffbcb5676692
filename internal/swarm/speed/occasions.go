package speed

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"swarmboot/internal/platform/retry"
)

// A farm must fall quiet within 10 s, and a round takes about a second at most. A storm ends a second after its last read,
// or several if a busy host has fallen silent.
const afterGrowth, afterStorm = 8 * time.Second, 2 * time.Second

// occasions says when trials may begin: for a few seconds after the row has grown or a storm has ended.
type occasions struct {
	changed chan struct{} // holds a token after notice

	mu          sync.Mutex // guards the rest
	hosts       int
	busy        bool
	from, until time.Time
}

func (o *occasions) notice(hosts int, busy bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch now := time.Now(); {
	case hosts > o.hosts:
		o.from, o.until = now, now.Add(afterGrowth)
	case o.busy && !busy && o.until.Before(now.Add(afterStorm)): // it ends for all hosts at once, so they spread their trials out
		o.from, o.until = now.Add(rand.N(afterStorm)), now.Add(afterStorm)
	}
	o.hosts, o.busy = hosts, busy
	select {
	case o.changed <- struct{}{}:
	default:
	}
}

// await waits for an occasion on which a round is wanted, and reports whether ctx is still live.
func (o *occasions) await(ctx context.Context, wanted func() bool) bool {
	for ctx.Err() == nil {
		o.mu.Lock()
		from, until := o.from, o.until
		o.mu.Unlock()
		if time.Now().Before(until) && wanted() {
			return retry.Sleep(ctx, time.Until(from))
		}
		select {
		case <-o.changed:
		case <-ctx.Done():
		}
	}
	return false
}
