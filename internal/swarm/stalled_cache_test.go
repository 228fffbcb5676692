package swarm_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/platform/network"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/internal/swarm"
	"swarmboot/internal/swarm/cache"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

func TestWithNoOriginAReadOutlastsAStallOfTheCache(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, disk := newFarm(t), crashfs.New(1)
		config := cache.Config{FS: disk, Dir: "cache", Limit: 64 << 20}
		filled := must.Get(cache.Open(config))
		for name, stored := range f.pieces {
			filled.Put(name, stored, cache.Used)
		}
		poll.Wait{Limit: time.Minute, Every: 10 * time.Millisecond}.Until(t, "the pieces are durable", func() bool { return len(filled.Durable(1000)) == len(f.pieces) })
		must.Pass(t, filled.Close())

		listener := must.Get(network.Listen("tcp", "127.0.0.1:0"))
		host := must.Get(swarm.New(swarm.Config{Self: listener.Addr().String(), Listener: listener, Keys: f.ring, Cache: config, Timeout: 10 * time.Second, Log: quiet}))
		defer host.Close()
		var stalledUntil atomic.Pointer[time.Time]
		disk.SetHook(func(op crashfs.Op) error {
			if op.Kind == crashfs.TryRead {
				return syscall.EAGAIN
			}
			stalledUntil.CompareAndSwap(nil, new(time.Now().Add(time.Second)))
			time.Sleep(time.Until(*stalledUntil.Load()))
			return nil
		})
		f.readAll([]*swarm.Swarm{host})
	})
}
