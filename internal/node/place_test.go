package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/swarm/grid"
	"swarmboot/internal/upload"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

// racks starts two racks of four hosts.
func (f *testFarm) racks() (hosts []*host) {
	for i := range 8 {
		hosts = append(hosts, f.newHost(func(c *Config) { c.Rack = "ab"[i/4:][:1] }))
	}
	eventually(f.T, "all the hosts know each other", func() bool {
		return !slices.ContainsFunc(hosts, func(h *host) bool { return h.status().Members < len(hosts) })
	})
	return hosts
}

// holdShares reports whether each host holds every piece of an image for which it is the delegate.
func (f *testFarm) holdShares(hosts []*host, image store.Record) bool {
	st := must.Get(store.Open(vfs.OS, f.store))
	defer st.Close()
	entries := must.Get(index.New(st, image.Digest, image.Size).Lookup(f.Context(), piece.Need{}, nil, 0, image.Size))
	for _, h := range hosts {
		for _, e := range entries {
			if h.node.swarm.Share().Holds(e.Ref.Name.Key()) && !h.node.swarm.Has(e.Ref.Name) {
				return false
			}
		}
	}
	return true
}

func TestWarmingPlacesTheShareOfAHostThatIsAway(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		stays, dead, draining := f.newHost(), f.newHost(), f.newHost()
		eventually(t, "the hosts know each other", func() bool { return stays.status().Members == 3 })
		f.publish("other", "", randomImage(2))
		eventually(t, "other is known", func() bool {
			_, err := draining.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "other"})
			return err == nil
		})
		must.Get(draining.Drain(t.Context(), nodeapi.Drain{}))
		must.Do(dead.node.Close())
		eventually(t, "one is down", func() bool { return stays.status().Members == 2 })
		share := func() grid.Share { share, _, _ := stays.node.placer.Share(f.record.Digest); return share }
		own := share()
		if result := must.Get(f.operator().Warm(t.Context(), f.record, func(originclient.Warming) bool { return true })); result.Warm != 1 {
			t.Fatalf("got %+v", result)
		}
		for key := range uint64(1000) {
			if !share().Holds(key) {
				t.Fatalf("nobody places the key %d", key)
			}
		}
		dead.start()
		must.Get(draining.Drain(t.Context(), nodeapi.Drain{Undo: true}))
		eventually(t, "they have their shares back", func() bool { return share() == own })
		must.Do(dead.node.Close())
		eventually(t, "one is down again", func() bool { return stays.status().Members == 2 })
		if share() != own {
			t.Error("the share has grown without an order")
		}
	})
}

func (h *host) bootBriefly(image string) {
	h.farm.expect(h.attach("vm", image), h.farm.image[:4096])
	must.Get(h.Detach(h.farm.Context(), nodeapi.Detach{VM: "vm"}))
}

func TestEveryRackComesToHoldAReleaseAndItsSuccessor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		hosts := f.racks()
		for _, h := range hosts {
			h.bootBriefly("rc")
		}
		eventually(t, "the image is placed after its VMs have gone", func() bool { return f.holdShares(hosts, f.record) })

		const changed = 1 << 20
		next, before := bytes.Clone(f.image), f.origin.Stats().Bytes
		copy(next[changed:], randomImage(2))
		record := f.publish("rc2", "rc", next)
		eventually(t, "the next release is placed", func() bool { return f.holdShares(hosts, record) })
		if sent := f.origin.Stats().Bytes - before; sent > changed*3/2 {
			t.Errorf("the origin sent %d bytes for a change of %d", sent, changed)
		}

		disk := hosts[0].attach("vm", "rc2")
		f.stopOrigin()
		for _, h := range hosts[4:] {
			must.Do(h.node.Close())
		}
		f.expect(disk, next)
	})
}

// impatient ends when somebody waits for it. A short timeout would also end for a caller that is only slow.
type impatient struct {
	context.Context
	cancel context.CancelFunc
}

func (c impatient) Done() <-chan struct{} { c.cancel(); return c.Context.Done() }

func TestEveryHostComesToHoldAWholeImageButNotDuringAStorm(t *testing.T) {
	slow.Test(t)
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		hosts := f.racks()
		busy, idle := hosts[0], hosts[7]
		booting, stop := context.WithCancel(t.Context())
		defer stop()
		go func() {
			for busy.node.calm.Attached(); retry.Sleep(booting, 10*time.Millisecond); {
				busy.node.calm.Attached()
			}
		}()
		eventually(t, "the other rack hears of the storm", func() bool {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			return idle.node.calm.Wait(impatient{ctx, cancel}) != nil
		})
		idle.node.placer.Place(releaseOf(f.record))
		idle.node.swarm.Prefetch(0, []piece.Ref{{Name: f.record.Digest}}, piece.Idle)
		time.Sleep(2 * time.Second) // longer than a new share takes to settle
		if sent := f.origin.Stats().Bytes; sent > 0 {
			t.Errorf("the origin sent %d bytes during the storm", sent)
		}

		stop()
		eventually(t, "the image is placed", func() bool { return len(idle.status().Placing) == 0 })
		disk := idle.attach("vm", "rc")
		f.stopOrigin()
		for _, h := range hosts[:7] {
			must.Do(h.node.Close())
		}
		f.expect(disk, f.image)
	})
}

// smallCaches starts a row of hosts with caches of 16 MiB.
func (f *testFarm) smallCaches(count int) (hosts []*host) {
	for range count {
		hosts = append(hosts, f.newHost(func(c *Config) { c.CacheLimit, c.Memory = 16<<20, 256<<20 }))
	}
	eventually(f.T, "the hosts know each other", func() bool { return hosts[0].status().Members == count })
	return hosts
}

func TestANewImageFillsACacheThatIsFullOfWhatGuestsReadOfAnother(t *testing.T) {
	slow.Test(t)
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.smallCaches(8)[0]
		imageOf := func(first, count byte) (image []byte) {
			for seed := range count {
				image = append(image, randomImage(first+seed)...)
			}
			return image
		}
		placed := func() int64 {
			eventually(t, "placement ends", func() bool { return len(h.status().Placing) == 0 })
			status := h.status()
			return status.FromPeers + status.FromOrigins
		}
		old, next := imageOf(10, 9), imageOf(30, 5)
		f.publish("old", "", old)
		f.expect(h.attach("vm", "old"), old)
		eventually(t, "the old image has earned its placement", func() bool { return len(h.node.placer.Digests()) > 0 })
		before := placed()
		record := f.publish("new", "", next)
		must.Get(h.Warm(t.Context(), nodeapi.Warm{Image: "new", Wait: true}))
		if fetched := placed() - before; fetched > int64(len(next))*3/2 {
			t.Errorf("the host fetched %d bytes for an image of %d", fetched, len(next))
		}
		for _, e := range must.Get(index.New(h.node.swarm, record.Digest, record.Size).Lookup(t.Context(), piece.Need{}, nil, 0, record.Size)) {
			if !h.node.swarm.Has(e.Ref.Name) {
				t.Fatalf("the host lacks the piece at %d", e.Offset)
			}
		}
	})
}

// publishToFit publishes a random image of which a node has room for its share. Shares follow the hosts' addresses,
// and a small image has so few pieces that one is sometimes far above the mean.
func (f *testFarm) publishToFit(n *Node, release byte, size int) store.Record {
	for try := byte(0); ; try++ {
		image := make([]byte, size)
		must.Get(rand.NewChaCha8([32]byte{release, try, 1}).Read(image))
		record := f.publish(fmt.Sprintf("release%d-%d", release, try), "", image)
		st := must.Get(store.Open(vfs.OS, f.store))
		share := int64(piece.MaxStored) // for the index
		for _, e := range must.Get(index.New(st, record.Digest, record.Size).Lookup(f.Context(), piece.Need{}, nil, 0, record.Size)) {
			if placed, _, _ := n.placer.Share(record.Digest); placed.Holds(e.Ref.Name.Key()) {
				share += int64(e.Ref.Size)
			}
		}
		must.Do(st.Close())
		if share <= n.config.CacheLimit/4 || try == 20 {
			return record
		}
	}
}

func TestAHotSetStaysInACacheThatIsFullOfOldShares(t *testing.T) {
	slow.Test(t)
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		n := f.smallCaches(4)[0].node
		for release := range byte(6) {
			record := f.publishToFit(n, release, 12*mib)
			must.Pass(t, n.placer.Await(t.Context(), releaseOf(record)))
			var hot []piece.Ref
			for _, e := range must.Get(index.New(n.swarm, record.Digest, record.Size).Lookup(t.Context(), piece.Need{}, nil, 0, 7*mib)) {
				hot = append(hot, e.Ref)
			}
			must.Pass(t, n.keepHot(t.Context(), record.Digest, hot))
			if n.placer.Lost(record.Digest) {
				t.Fatalf("the hot set of release %d has pushed out its share", release)
			}
		}
	})
}

func TestWhatAHostHoldsInAnothersPlaceOutlastsOldShares(t *testing.T) {
	slow.Test(t)
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		hosts := f.smallCaches(4)
		n := hosts[0].node
		for release := range byte(10) {
			if release == 7 {
				must.Do(hosts[1].node.Close())
				eventually(t, "one is down", func() bool { return hosts[0].status().Members == 3 })
				n.coverAbsentees()
			}
			must.Pass(t, n.placer.Await(t.Context(), releaseOf(f.publishToFit(n, release, 10*mib))))
		}
	})
}

func TestABranchIsPlacedOnlyOnceItsJobsHaveEarnedThat(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		other := bytes.Clone(f.image)
		copy(other[mib:], randomImage(2)[:4096])
		later := f.publish("later", "rc", other)
		h := f.newHost()
		must.Get(h.Warm(t.Context(), nodeapi.Warm{Image: "later", Wait: true}))
		eventually(t, "the host has heard of both", func() bool {
			h.node.earned.mu.Lock()
			defer h.node.earned.mu.Unlock()
			return len(h.node.earned.releases) == 2
		})
		h.bootBriefly("rc")
		eventually(t, "placement ends", func() bool { return len(h.status().Placing) == 0 })
		if placed := h.node.placer.Digests(); !slices.Equal(placed, []piece.Name{later.Digest}) {
			t.Errorf("after one job the host places %v", placed)
		}
		for range 15 {
			h.bootBriefly("rc")
		}
		must.Do(h.node.Close())
		h.remove(h.node.path("cache"))
		h.start()
		eventually(t, "the image is placed", func() bool { return f.holdShares([]*host{h}, f.record) })

		f.publish("unrelated", "", randomImage(3))
		for i := range 8 {
			h.attach(fmt.Sprint("vm", i), "unrelated")
		}
		if placed := h.node.placer.Digests(); !slices.Equal(placed, []piece.Name{later.Digest}) {
			t.Errorf("after other jobs the host places %v, and not only what it was told to", placed)
		}
	})
}

func TestAHostPlacesAgainAfterLosingItsCache(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		h.bootBriefly("rc")
		must.Do(h.node.Close())
		h.remove(h.node.path("cache"))
		h.start()
		eventually(t, "the image is placed", func() bool { return f.holdShares([]*host{h}, f.record) && len(h.status().Placing) == 0 })
	})
}

func TestARestartedHostPlacesAnImageThatWasWarmedWithNoProfile(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		if warmed := must.Get(h.Warm(t.Context(), nodeapi.Warm{Image: "rc", Wait: true})); warmed.Profiled {
			t.Fatal("the image has a profile")
		}
		for range 2 { // placing looks the image up again, which must not lose the note
			must.Do(h.node.Close())
			h.remove(h.node.path("cache"))
			h.start()
			eventually(t, "the image is placed", func() bool { return f.holdShares([]*host{h}, f.record) && len(h.status().Placing) == 0 })
		}
	})
}

func TestHostsTakeOverTheShareOfOneThatIsDrained(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		hosts := []*host{f.newHost(), f.newHost()}
		eventually(t, "the hosts know each other", func() bool { return hosts[0].status().Members == 2 })
		hosts[0].bootBriefly("rc")
		eventually(t, "the share is placed", func() bool { return len(hosts[0].status().Placing) == 0 })
		must.Get(hosts[1].Drain(t.Context(), nodeapi.Drain{}))
		everything := grid.New(nil).View("alone").Share()
		eventually(t, "the other host holds it all", func() bool { return hosts[0].node.swarm.Share() == everything && f.holdShares(hosts[:1], f.record) })
	})
}

// unfinished is an upload that pauses before its image gets a name.
type unfinished struct {
	*upload.Upload
	pause func() error
}

func (u unfinished) Finish(ctx context.Context, r store.Record) (store.Record, error) {
	for seed := range byte(2) { // as the rest of a larger image would, these push the changes out of the publisher's buffer
		for plain := range slices.Chunk(randomImage(10+seed), piece.MaxPlain) {
			stored := piece.Raw.Encode(nil, plain)
			must.Do(u.Add(piece.Sum(stored), stored, store.Describe(plain)))
		}
	}
	if err := u.pause(); err != nil {
		return r, err
	}
	return u.Upload.Finish(ctx, r)
}

func TestAHostFetchesChangesDuringAPublishAndIsUnharmedIfThatIsAbandoned(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		veteran := f.newHost()
		f.expect(veteran.attach("vm", "rc"), f.image)
		eventually(t, "the image is placed", func() bool { return len(veteran.status().Placing) == 0 })
		before := veteran.status().FromOrigins

		const changed = 300 << 10
		next := bytes.Clone(f.image)
		copy(next[1<<20:], randomImage(2)[:changed])
		client := must.Get(originclient.NewClient([]string{f.addr}, f.keys, keys.Publisher))
		defer client.Close()
		abandoned := errors.New("the publisher gave up")
		_, err := publish.Run(t.Context(), publish.Config{Stream: bytes.NewReader(next), Name: "rc2", To: func(ctx context.Context) (publish.Destination, error) {
			return unfinished{must.Get(upload.Start(ctx, client, upload.Options{Audience: originapi.Followers})), func() error {
				eventually(t, "the host has the changes", func() bool { return veteran.status().FromOrigins-before >= changed })
				return abandoned
			}}, nil
		}})
		if !errors.Is(err, abandoned) {
			t.Fatal(err)
		}

		// The name is still free, and what the host has fetched is no part of the image that takes it.
		copy(next[1<<20:], randomImage(3)[:changed])
		f.publish("rc2", "", next)
		f.expect(veteran.attach("next", "rc2"), next)
	})
}

func TestHostsThatHaveBootedNothingFillThemselvesWithOneCopyOfAFirstUpload(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		hosts := f.racks()
		image := randomImage(2)
		client := must.Get(originclient.NewClient([]string{f.addr}, f.keys, keys.Publisher))
		defer client.Close()
		must.Get(publish.Run(t.Context(), publish.Config{Stream: bytes.NewReader(image), Name: "new", To: func(ctx context.Context) (publish.Destination, error) {
			return upload.Start(ctx, client, upload.Options{Audience: originapi.Followers})
		}}))
		st := must.Get(store.Open(vfs.OS, f.store))
		defer st.Close()
		record := must.Get(st.Image("new"))
		for _, e := range must.Get(index.New(st, record.Digest, record.Size).Lookup(t.Context(), piece.Need{}, nil, 0, record.Size)) {
			eventually(t, "every host holds a piece", func() bool {
				return !slices.ContainsFunc(hosts, func(h *host) bool { return !h.node.swarm.Has(e.Ref.Name) })
			})
		}
		before := f.origin.Stats().Bytes
		if before > int64(len(image))*11/10 {
			t.Errorf("the origin sent %d bytes of an image of %d", before, len(image))
		}
		f.expect(hosts[0].attach("vm", "new"), image)
		if sent := f.origin.Stats().Bytes - before; sent > int64(len(image))/4 {
			t.Errorf("the origin sent %d bytes for a guest that read %d", sent, len(image))
		}
	})
}
