package history

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/retry"
	"swarmboot/test/history/check"
	"swarmboot/test/must"
)

// evicted returns at least how many bytes of decoded pieces a host has dropped since it started, or 0 if it is down.
func (m *machine) evicted(ctx context.Context) int64 {
	status, _ := nodeapi.Client{Data: m.Data}.Status(ctx)
	return max(0, status.Decoded.Decoded-status.Decoded.Bytes)
}

func (f *farm) watchEviction(ctx context.Context) {
	for i := 0; retry.Sleep(ctx, 200*time.Millisecond); i++ {
		brief, cancel := context.WithTimeout(ctx, time.Second) // the host may be paused
		f.evicted = max(f.evicted, f.hosts[i%len(f.hosts)].evicted(brief))
		cancel()
	}
}

// TestPiecesAreEvictedUnderReplies has deep queues read far more than a host can keep decoded. Its threads dawdle
// between borrowing a piece and sending it, as on a busy machine, so that eviction does reach pieces that are on loan.
func TestPiecesAreEvictedUnderReplies(t *testing.T) {
	skipInSoak(t)
	const imageBytes, turnover, guests, depth = 160 << 20, 1 << 30, 6, 32
	s := newSetup(t)
	s.hosts = 1
	for plant, wrong := range map[string]bool{"dawdle": false, "ignore-pins": true} {
		t.Run(plant, func(t *testing.T) {
			t.Parallel()
			s := s
			s.plant, s.steady = plant, true
			f := newFarm(t, s)
			host, image := f.hosts[0], f.newImageOf(0, imageBytes)
			must.Pass(t, f.publish(t.Context(), image))
			ctx, cancel := context.WithTimeout(t.Context(), 2*timeout())
			defer cancel()
			var all errgroup.Group
			for i := range guests {
				g := host.newGuest(image, fmt.Sprint("vm", i), fmt.Sprint("vm", i), 0)
				if g == nil {
					t.Fatal("an attach failed")
				}
				if g.readers = depth; i%2 == 1 {
					g.uri = rigtest.Sluggish(t, g.uri)
				}
				f.record.Disks = append(f.record.Disks, &g.disk)
				all.Go(func() error { return g.readTwice(ctx, func() bool { return host.evicted(ctx) < turnover }) })
			}
			must.Pass(t, all.Wait())
			verdict := check.Check(&f.record)
			t.Logf("%d reads, while %d MB were evicted", verdict.Judged["reads"], host.evicted(ctx)/1e6)
			delete(verdict.Violations, check.TimelyReads) // the clients themselves are late
			expectBroken(t, verdict, check.RightBytes, wrong)
		})
	}
}

// readTwice sends each round of requests again as reads, so that the node lends what it has just decoded.
func (g *guest) readTwice(ctx context.Context, more func() bool) error {
	client := g.connect(g.uri)
	defer client.close()
	for client != nil && ctx.Err() == nil {
		if !more() {
			return nil
		}
		if ops := g.plan(); !g.round(client, ops) || !g.round(client, ops[2:]) {
			break
		}
	}
	return fmt.Errorf("%s lost its connection, or too little was evicted", g.vm)
}
