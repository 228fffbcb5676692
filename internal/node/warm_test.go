package node

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"swarmboot/internal/node/boot"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/prefetch"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func (h *host) outcome() originapi.WarmState {
	return h.node.report().Warmed["order"].State
}

func TestAnOrderWaitsForThePlanThatTheOriginHas(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		must.Get(h.Warm(t.Context(), nodeapi.Warm{Image: "rc", Wait: true})) // it remembers that there is no plan
		eventually(t, "the image is placed", func() bool { return len(h.status().Placing) == 0 })
		f.stopOrigin()
		h.node.obey(originapi.WarmOrder{ID: "order", Image: pinned(f.record)})
		time.Sleep(3 * time.Second)
		if state := h.outcome(); state != originapi.WarmPending {
			t.Errorf("with no word from an origin, the order's state is %d", state)
		}
		f.startOrigin()
		eventually(t, "the order is done", func() bool { return h.outcome() == originapi.WarmDone })
	})
}

func TestAnOrderIsPendingAgainWhenTheShareGrows(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h, leaver := f.newHost(), f.newHost()
		eventually(t, "the hosts know each other", func() bool { return h.status().Members == 2 })
		h.node.obey(originapi.WarmOrder{ID: "order", Image: pinned(f.record)})
		eventually(t, "the order is done", func() bool { return h.outcome() == originapi.WarmDone })
		must.Get(leaver.Drain(t.Context(), nodeapi.Drain{}))
		eventually(t, "the order is pending", func() bool { return h.outcome() == originapi.WarmPending })
		eventually(t, "the order is done again", func() bool { return h.outcome() == originapi.WarmDone })
		if !f.holdShares([]*host{h}, f.record) {
			t.Error("the host lacks its new share")
		}
	})
}

func TestAnImageThatIsNoLongerPlacedNeedsAnotherOrderWhenTheShareGrows(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h, leaver := f.newHost(), f.newHost()
		eventually(t, "the hosts know each other", func() bool { return h.status().Members == 2 })
		h.node.obey(originapi.WarmOrder{ID: "order", Image: pinned(f.record)})
		eventually(t, "the order is done", func() bool { return h.outcome() == originapi.WarmDone })
		h.node.placer.Drop(f.record.Digest)
		must.Get(leaver.Drain(t.Context(), nodeapi.Drain{}))
		eventually(t, "the order has failed", func() bool { return h.outcome() == originapi.WarmFailed })
		if why := h.node.report().Warmed["order"].Error; why != originapi.WarmLost {
			t.Errorf("no command would give another order after %q", why)
		}
	})
}

func TestAHostWhoseCacheIsDeletedDuringTheWaitIsWarmedAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h, slow := f.newHost(), f.newHost()
		eventually(t, "the hosts know each other", func() bool { return h.status().Members == 2 && slow.status().Members == 2 })
		slow.node.orders.mu.Lock() // it neither obeys nor reports
		goOn := sync.OnceFunc(slow.node.orders.mu.Unlock)
		defer goOn()
		deleted := false
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		result, err := f.operator().Warm(ctx, f.record, func(so originclient.Warming) bool {
			if so.Warm == 1 && !deleted && len(h.status().Placing) == 0 { // a host that is still filling would mend the loss by itself
				h.remove(h.node.path("cache"))
				deleted = true
			}
			if len(so.Failed) > 0 {
				goOn()
			}
			return true
		})
		if err != nil || !deleted || result.Warm != 2 || !f.holdShares([]*host{h}, f.record) {
			t.Errorf("the host may lack its share after %+v and %v", result, err)
		}
	})
}

func TestARestartedHostPlacesTheImagesThatItUsedLast(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		f.publish("old", "", f.image[:1<<20])
		eventually(t, "old is known", func() bool { _, err := h.Warm(t.Context(), nodeapi.Warm{Image: "old"}); return err == nil })
		for n := range byte(4) {
			name := fmt.Sprint("later", n)
			f.publish(name, "", randomImage(2+n))
			eventually(t, name+" is known", func() bool { _, err := h.Attach(t.Context(), nodeapi.Attach{VM: name, Image: name}); return err == nil })
			must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: name}))
		}
		eventually(t, "all is placed", func() bool { return len(h.status().Placing) == 0 })
		h.bootBriefly("old")
		h.restart()
		eventually(t, "the image of the rollback is placed", func() bool { return h.node.placer.Settled()["old"] })
	})
}

func TestARestartedHostDoesNotPlaceARemovedImage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		disk := h.attach("vm", "rc")
		must.Get(f.operator().Remove(t.Context(), []string{"rc"}))
		h.restart()
		f.expect(disk, f.image)
		eventually(t, "the image is dropped", func() bool {
			_, placed := h.node.placer.Settled()["rc"]
			return !placed && !slices.Contains(h.node.placer.Pending(), "rc")
		})
	})
}

func TestACopyThatStallsHandsInNoProfile(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.largeImage()
		// A busy machine can add an earlier lull, at which too little has been read to tell a copy from a boot.
		// The node logs a lull before it hands anything in, so it is held there until enough has been read.
		early, goOn := context.WithCancel(t.Context())
		defer goOn()
		h := f.newHost(briefQuiet, func(c *Config) {
			c.Log = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
				if a.Equal(slog.String(slog.MessageKey, "booted")) {
					<-early.Done()
				}
				return a
			}}))
		})
		disk := h.attach("copy", "large")
		f.readMiBs(disk, 0, 48)
		goOn()
		h.awaitVM("the lull is noticed", func(vm originapi.VM) bool { return !vm.Booting && vm.Reads > 0 })
		time.Sleep(time.Second)
		f.readMiBs(disk, 48, 64)
		must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "copy"}))
		if must.Get(h.Warm(t.Context(), nodeapi.Warm{Image: "large"})).Profiled {
			t.Error("the image has a profile")
		}
	})
}

func TestACacheThatIsDeletedAsTheWaitEndsIsNoticed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h, slow := f.newHost(), f.newHost()
		eventually(t, "the hosts know each other", func() bool { return h.status().Members == 2 && slow.status().Members == 2 })
		operator := f.operator()
		must.Get(operator.Warm(t.Context(), f.record, func(originclient.Warming) bool { return true })) // so that the next order is done at once
		slow.node.orders.mu.Lock()
		goOn := sync.OnceFunc(slow.node.orders.mu.Unlock)
		defer goOn()
		deleted := false
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		result, err := operator.Warm(ctx, f.record, func(so originclient.Warming) bool {
			if so.Warm == 1 && !deleted {
				h.remove(h.node.path("cache"))
				deleted = true
				goOn()
			}
			return true
		})
		h.node.swarm.CacheRoom() // it looks for deleted files
		if err != nil || !deleted || result.Warm != 2 || !f.holdShares([]*host{h}, f.record) {
			t.Errorf("the host may lack its share after %+v and %v", result, err)
		}
	})
}

func TestAHostThatIsPutBackDuringTheWaitIsWarmed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		back, slow := f.newHost(), f.newHost()
		eventually(t, "the hosts know each other", func() bool { return back.status().Members == 2 && slow.status().Members == 2 })
		must.Get(back.Drain(t.Context(), nodeapi.Drain{}))
		slow.node.orders.mu.Lock()
		goOn := sync.OnceFunc(slow.node.orders.mu.Unlock)
		defer goOn()
		undo := sync.OnceFunc(func() {
			eventually(t, "the drained host has heard the order", func() bool { return len(back.node.report().Warmed) > 0 && len(back.node.orders.pending()) == 0 })
			must.Get(back.Drain(t.Context(), nodeapi.Drain{Undo: true}))
			eventually(t, "the origin has heard", func() bool { return back.node.origins.Heard("") })
			goOn()
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		result, err := f.operator().Warm(ctx, f.record, func(originclient.Warming) bool { undo(); return true })
		if err != nil || result.Warm != 2 || !f.holdShares([]*host{back, slow}, f.record) {
			t.Errorf("got %+v and %v", result, err)
		}
	})
}

func TestAnOrderThatFailedForAnAbsentHostsShareIsGivenAgainWhenThatReturns(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		hosts := f.smallCaches(2)
		h, away := hosts[0], hosts[1]
		record := f.publish("big", "", slices.Concat(randomImage(2), randomImage(3), randomImage(4)))
		must.Do(away.node.Close())
		eventually(t, "one is down", func() bool { return h.status().Members == 1 })
		h.node.obey(originapi.WarmOrder{ID: "order", Image: pinned(record)})
		says := func(why string) func() bool {
			return func() bool { return h.node.report().Warmed["order"].Error == why }
		}
		eventually(t, "it blames the absence", says(originapi.WarmCrowded))
		away.start()
		eventually(t, "it asks for another order", says(originapi.WarmOutdated))
	})
}

func TestFetchingAHotSetCountsAsProgress(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.largeImage()
		booter := f.newHost()
		for range 2 {
			f.readMiBs(booter.attach("vm", "large"), 8, 48)
			must.Get(booter.Detach(t.Context(), nodeapi.Detach{VM: "vm"}))
		}
		must.Do(booter.node.Close())
		h := f.newHost(func(c *Config) { c.CacheLimit = 1 << 30 })
		image := must.Get(h.node.resolver.resolveAfresh(t.Context(), catalog.Ref{Name: "large"}))
		defer h.node.origins.Release(image)
		use := h.node.images.Use(image, boot.Eager)
		defer use.Release()
		if hot := must.Get(use.Prefetch.Warm(t.Context())); h.node.hotFetched.Load() == 0 {
			t.Errorf("%d pieces are no progress", len(hot))
		}
		h.node.hotFetched.Add(prefetch.Batch) // some pieces came before anybody waited for them
		f.stopOrigin()
		h.node.obey(originapi.WarmOrder{ID: "order", Image: pinned(image.Record)})
		if got := h.node.report().Warmed["order"]; got.Progress == 0 {
			t.Errorf("the host reports %+v", got)
		}
	})
}

func TestAHostThatIsPutBackStartsOnAnOrderAtItsNextCheck(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		must.Get(h.Drain(t.Context(), nodeapi.Drain{}))
		order := originapi.WarmOrder{ID: "order", Image: pinned(f.record), Check: 1}
		h.node.obey(order)
		eventually(t, "the order is refused", func() bool { return h.outcome() == originapi.WarmFailed })
		must.Get(h.Drain(t.Context(), nodeapi.Drain{Undo: true}))
		order.Check++
		h.node.obey(order)
		eventually(t, "the order is done", func() bool { return h.outcome() == originapi.WarmDone })
	})
}
