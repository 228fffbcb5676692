package swarm_test

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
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

// stallingHost holds all of the farm's pieces, on a disk that stalls for a while at its first read.
func (f *farm) stallingHost(stall time.Duration) (host *swarm.Swarm, addr string) {
	disk := crashfs.New(1)
	config := cache.Config{FS: disk, Dir: "cache", Limit: 64 << 20}
	filled := must.Get(cache.Open(config))
	for name, stored := range f.pieces {
		filled.Put(name, stored, cache.Used)
	}
	poll.Wait{Limit: time.Minute, Every: 10 * time.Millisecond}.Until(f.t, "the pieces are durable", func() bool { return len(filled.Durable(1000)) == len(f.pieces) })
	must.Pass(f.t, filled.Close())

	listener := must.Get(network.Listen("tcp", "127.0.0.1:0"))
	host = must.Get(swarm.New(swarm.Config{Self: listener.Addr().String(), Listener: listener, Keys: f.ring, Cache: config, Timeout: 10 * time.Second, Log: quiet}))
	time.Sleep(time.Second) // on the virtual clock, so the pieces have been verified again
	var stalledUntil atomic.Pointer[time.Time]
	disk.SetHook(func(op crashfs.Op) error {
		if op.Kind == crashfs.TryRead {
			return syscall.EAGAIN
		}
		if op.Kind == crashfs.Read {
			stalledUntil.CompareAndSwap(nil, new(time.Now().Add(stall)))
			time.Sleep(time.Until(*stalledUntil.Load()))
		}
		return nil
	})
	f.t.Cleanup(func() { time.Sleep(stall); host.Close() })
	return host, listener.Addr().String()
}

func TestWithNoOriginAReadOutlastsAStallOfTheCache(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		host, _ := f.stallingHost(time.Second)
		f.readAll([]*swarm.Swarm{host})
	})
}

// N3100: one read of over 200 ms made a host refuse all that it had advertised.
func TestAPeerIsRefusedOnlyIfItIsInAHurryOrTheDiskHangs(t *testing.T) {
	for name, c := range map[string]struct {
		stall   time.Duration
		urgency piece.Urgency
		answer  wire.Kind
		within  time.Duration
	}{
		"prefetch behind a stall": {time.Second, piece.Bulk, wire.Piece, 1100 * time.Millisecond},
		"a read behind a stall":   {time.Second, piece.Demand, wire.Refuse, 500 * time.Millisecond},
		"prefetch at a hung disk": {time.Minute, piece.Bulk, wire.Refuse, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				f := newFarm(t)
				_, addr := f.stallingHost(c.stall)
				ctx, cancel := context.WithTimeout(t.Context(), c.within)
				defer cancel()
				caller, answers := link.NewCaller(), 0
				for _, ref := range f.refs {
					caller.Send(&wire.Message{Kind: wire.Ask, Mode: wire.Held, Urgency: c.urgency, Name: ref.Name, Size: ref.Size})
				}
				_ = caller.Run(ctx, "127.0.0.1:1", addr, f.ring, must.Get(f.ring.Client(keys.Node, keys.Node)), func(m *wire.Message) {
					if m.Kind == c.answer {
						answers++
					}
				})
				if answers != len(f.refs) {
					t.Errorf("%d of %d requests got that answer within %v", answers, len(f.refs), c.within)
				}
			})
		})
	}
}
