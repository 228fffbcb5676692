package swarm

import (
	"context"
	"net"
	"testing"
	"time"

	"swarmboot/internal/platform/retry"
)

// DelayDials has every connection take that long to be made, as behind a long queue.
func DelayDials(t *testing.T, delay time.Duration) {
	usual := dial
	t.Cleanup(func() { dial = usual })
	dial = func(ctx context.Context, addr string, also ...string) (net.Conn, error) {
		if !retry.Sleep(ctx, delay) {
			return nil, ctx.Err()
		}
		return usual(ctx, addr, also...)
	}
}
