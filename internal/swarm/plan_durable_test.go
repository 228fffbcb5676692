package swarm_test

import (
	"context"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/network"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/internal/swarm"
	"swarmboot/internal/swarm/cache"
	"swarmboot/internal/swarm/link"
	"swarmboot/internal/swarm/wire"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

// The host loses power as each advertisement reaches a peer.
func TestAPlansPiecesAreDurableWhenAdvertised(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, disk, plan := newFarm(t), crashfs.New(1), profile.Plan{Boots: 1}
		for _, ref := range f.refs {
			plan.Pieces = append(plan.Pieces, profile.Planned{Ref: ref, Boots: 1})
		}
		var head piece.Ref
		head, f.pieces = plan.Encode()
		f.origin(f.honest)
		listener, config := must.Get(network.Listen("tcp", "127.0.0.1:0")), cache.Config{FS: disk, Dir: "cache", Limit: 64 << 20}
		addr := listener.Addr().String()
		host := must.Get(swarm.New(swarm.Config{Self: addr, Listener: listener, Origins: f.origins, Keys: f.ring, Cache: config, Log: quiet}))
		defer host.Close()

		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		peer, left := link.NewCaller(), map[uint64]*crashfs.FS{}
		peer.Send(&wire.Message{Kind: wire.Subscribe})
		peer.Send(&wire.Message{Kind: wire.Ping})
		subscribed, done := make(chan struct{}), make(chan struct{})
		go func() {
			defer close(done)
			_ = peer.Run(ctx, "peer:1", addr, f.ring, must.Get(f.ring.Client(keys.Node, keys.Node)), func(m *wire.Message) {
				if m.Kind == wire.Pong {
					close(subscribed)
				}
				for _, key := range m.Keys {
					left[key] = disk.Crash()
				}
				if len(left) == len(f.pieces) {
					stop()
				}
			})
		}()
		select {
		case <-subscribed:
		case <-done:
		}
		must.Get(must.Get(profile.FetchHead(t.Context(), host, head)).FetchPlan(t.Context(), host))
		<-done

		for name := range f.pieces {
			if left[name.Key()] == nil {
				t.Fatalf("piece %s was never advertised", name)
			}
			config.FS = left[name.Key()]
			after := must.Get(cache.Open(config))
			poll.Wait{Limit: 10 * time.Second, Every: 10 * time.Millisecond}.Until(t, "the advertised piece is back", func() bool { return after.Has(name) })
			must.Pass(t, after.Close())
		}
	})
}
