package node

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"swarmboot/internal/control"
	"swarmboot/internal/index"
	"swarmboot/internal/piece"
	"swarmboot/internal/store"
	"swarmboot/internal/vfs"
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
	st := must(store.Open(vfs.OS, f.store))
	defer st.Close()
	entries := must(index.New(st, image.Digest, image.Size).Lookup(f.Context(), piece.Need{}, nil, 0, image.Size))
	for _, h := range hosts {
		for _, e := range entries {
			if h.node.swarm.Share().Holds(e.Ref.Name.Key()) && !h.node.swarm.Has(e.Ref.Name) {
				return false
			}
		}
	}
	return true
}

func (h *host) bootBriefly(image string) {
	h.farm.expect(h.attach("vm", image), h.farm.image[:4096])
	must(h.Detach(h.farm.Context(), control.Detach{VM: "vm"}))
}

func TestEveryRackComesToHoldAReleaseAndItsSuccessor(t *testing.T) {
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
		check(h.node.Close())
	}
	f.expect(disk, next)
}

func TestAHostPlacesAgainAfterLosingItsCache(t *testing.T) {
	f := newFarm(t)
	h := f.newHost()
	h.bootBriefly("rc")
	check(h.node.Close())
	check(os.RemoveAll(h.node.path("cache")))
	h.start()
	eventually(t, "the image is placed", func() bool { return f.holdShares([]*host{h}, f.record) && len(h.status().Placing) == 0 })
}

func TestHostsTakeOverTheShareOfOneThatIsDrained(t *testing.T) {
	f := newFarm(t)
	hosts := []*host{f.newHost(), f.newHost()}
	eventually(t, "the hosts know each other", func() bool { return hosts[0].status().Members == 2 })
	hosts[0].bootBriefly("rc")
	eventually(t, "the share is placed", func() bool { return len(hosts[0].status().Placing) == 0 })
	must(hosts[1].Drain(t.Context(), control.Drain{}))
	eventually(t, "the other host holds it all", func() bool { return hosts[0].node.swarm.Share().Of == 1 && f.holdShares(hosts[:1], f.record) })
}
