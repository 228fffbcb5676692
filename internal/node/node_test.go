package node

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/node/address"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/network"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/swarm/cache"
	"swarmboot/test/bubble"
	"swarmboot/test/loopback"
	"swarmboot/test/memnet"
	"swarmboot/test/must"
)

func TestStartRefusals(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		disk := h.attach("vm", "rc")
		elsewhere := filepath.Join(h.Data, "elsewhere")
		for words, change := range map[string]func(*Config){
			"another node":   func(*Config) {},
			"Linux allows":   func(c *Config) { c.Data += "/" + strings.Repeat("d", 100) },
			"already in use": func(c *Config) { c.Data = elsewhere },
			"HOST:PORT":      func(c *Config) { c.Origins = []string{"no-port"} },
			"cannot dial":    func(c *Config) { c.Data, c.Listen, c.Advertise = elsewhere, "127.0.0.1:0", "0.0.0.0" },
		} {
			config := h.config
			change(&config)
			_, err := Start(config)
			wantError(t, err, words)
		}
		f.expect(disk, f.image)
		h.status()

		must.Do(h.node.Close())
		if _, err := h.Status(t.Context()); !retry.Worthwhile(err) {
			t.Errorf("status of a stopped node: %v", err)
		}
	})
}

func TestTheSmallestCacheServesAnImage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost(func(c *Config) { c.CacheLimit = cache.MinLimit })
		f.expect(h.attach("vm", "rc"), f.image)
	})
}

func advertised(t *testing.T, given string, listening *net.TCPAddr) (string, error) {
	n := &Node{config: Config{Data: t.TempDir(), Advertise: given, Rack: "r"}, log: slog.New(slog.DiscardHandler)}
	at, err := n.newLocator(listening).first(t.Context())
	return at.self.Addr, err
}

func TestARackDefaultsToTheSubnetOfTheFirstOwnAddress(t *testing.T) {
	for listening, want := range map[string]string{"127.0.0.1:7401": "127.0.0.0/8", "[::]:7401": ""} {
		l := &locator{config: &Config{}, listening: netip.MustParseAddrPort(listening)}
		if got := l.rackOf(t.Context(), "192.0.2.99:7401"); got != want {
			t.Errorf("behind NAT, and listening at %s, the subnet is %q", listening, got)
		}
	}
}

func TestAdvertisedAddress(t *testing.T) {
	listening := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 7401}
	for given, want := range map[string]string{
		"": "127.0.0.1:7401", "host7": "host7:7401", "host7:80": "host7:80", "::1": "[::1]:7401", "[::1]:80": "[::1]:80",
		":80": "", "host7:0": "", "host7:http": "", "[::]:80": "", "http://host7": "",
	} {
		if got, err := advertised(t, given, listening); got != want || (err == nil) != (want != "") {
			t.Errorf("%q gave %q, %v; want %q", given, got, err, want)
		}
	}
	// Whether the machine has an address or not, peers must never be told to dial themselves.
	if got, err := advertised(t, "", &net.TCPAddr{IP: net.IPv6zero, Port: 7401}); err == nil {
		if !must.Get(net.ResolveTCPAddr("tcp", got)).IP.IsGlobalUnicast() {
			t.Errorf("the default is %s", got)
		}
	}
}

func TestSlowNameServersDoNotChooseTheAddress(t *testing.T) {
	const bridge, own = "192.168.122.1", "10.9.0.11"
	for _, c := range []struct {
		lookup     time.Duration
		last, want string
		sure       bool
	}{
		{300 * time.Millisecond, "", own, true}, {10 * time.Second, "10.0.0.1", own, true},
		{time.Hour, own, own, true}, {0, bridge, own, true}, {time.Hour, "", bridge, false},
	} {
		s := address.Survey{Own: []address.Own{{Prefix: netip.MustParsePrefix(bridge + "/24")}, {Prefix: netip.MustParsePrefix(own + "/24"), Device: 1}}}
		last, _ := netip.ParseAddr(c.last)
		if s.Partial = startTime(s.Own, last) < c.lookup; !s.Partial {
			s.Routes = []address.Route{{From: netip.MustParseAddr(own), To: netip.MustParseAddr("10.8.0.1")}}
		}
		choice := s.Choose(last)
		if got, sure := choice.Addr().String(), choice.Routed; got != c.want || sure != c.sure {
			t.Errorf("%+v: got %s, sure %v", c, got, sure)
		}
	}
}

func TestTheRosterIsLearnedLateAndRemembered(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.stopOrigin()
		f.addr = fmt.Sprint("127.0.0.1:", loopback.Reserve(t)) // the only loopback address with a name
		f.startOrigin()
		f.stopOrigin()
		byName := func(c *Config) { c.Origins = []string{strings.Replace(f.addr, "127.0.0.1", "localhost", 1)} }
		a, b, c := f.newHost(), f.newHost(byName), f.newHost()
		if members := a.status().Members; members != 1 {
			t.Errorf("a lone host counts %d members", members)
		}
		f.startOrigin()
		eventually(t, "three members", func() bool { return a.status().Members == 3 && b.status().Members == 3 })
		must.Do(c.node.Close())
		eventually(t, "two members", func() bool { return a.status().Members == 2 })

		f.stopOrigin()
		a.restart()
		if members := a.status().Members; members != 2 {
			t.Errorf("%d members after a restart", members)
		}
		must.Do(a.node.Close())
		must.Do(os.WriteFile(a.node.path("roster.json"), []byte("{"), 0o600))
		a.start()
		if members := a.status().Members; members != 1 {
			t.Errorf("%d members after damage", members)
		}
	})
}

// noPlacement leaves an image for its guest to fetch. Otherwise a guest that is a second late finds it all in the cache.
func noPlacement(c *Config) { c.BackgroundRate = 1 }

func TestStopInterruptsWaitingWork(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost(noPlacement)
		disk := h.attach("vm", "rc")
		f.stopOrigin()
		client := must.Get(nbd.Dial(t.Context(), disk.URI))
		defer client.Close()
		read, attach := make(chan error), make(chan error)
		go func() { read <- client.ReadAt(make([]byte, len(f.image)), 0) }()
		go func() {
			_, err := h.Attach(t.Context(), nodeapi.Attach{VM: "late", Image: "unseen"})
			attach <- err
		}()
		eventually(t, "status shows the waiting read", func() bool { return len(h.status().Waiting) > 0 })
		must.Do(h.node.Close())
		// An error reply would reach the guest, where a broken connection makes QEMU try again.
		if err := <-read; err == nil || errors.As(err, new(nbd.Errno)) {
			t.Errorf("the read ended with %v", err)
		}
		if err := <-attach; !retry.Worthwhile(err) {
			t.Errorf("the attach ended with %v", err)
		}
	})
}

func TestAQuietBootIsTimedAndHandedIn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.stopOrigin()
		f.startOriginOn(memnet.Distant(must.Get(network.Listen("tcp", f.addr))))
		h := f.newHost(noPlacement, func(c *Config) { c.Quiet = 100 * time.Millisecond })
		h.attach("unused", "rc")
		disk := h.attach("vm", "rc")
		f.expect(disk, f.image[:1<<20]) // a boot lasts from its first read to its last
		f.expect(disk, f.image)
		eventually(t, "the image has a profile", func() bool { return must.Get(h.Warm(t.Context(), nodeapi.Warm{Image: "rc"})).Profiled })
		vms := h.status().VMs
		if unused := vms[0].Activity; unused.Booting || unused.Boot != 0 {
			t.Errorf("a disk that nobody read has %+v", unused)
		}
		if a := vms[1].Activity; a.Booting || a.Boot <= 0 || a.Reads == 0 || a.ReadMax < a.ReadP50 || a.ReadP50 <= 0 || a.WaitOrigin <= 0 {
			t.Errorf("the boot has %+v", a)
		}
	})
}

func TestWarmWaitsForTheProfiledPieces(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		trainer := f.newHost()
		if must.Get(trainer.Warm(t.Context(), nodeapi.Warm{Image: "rc", Wait: true})).Profiled {
			t.Error("an image that never booted has a profile")
		}
		f.expect(trainer.attach("vm", "rc"), f.image)
		must.Get(trainer.Detach(t.Context(), nodeapi.Detach{VM: "vm"}))
		must.Do(trainer.node.Close())

		h := f.newHost()
		if result := must.Get(h.Warm(t.Context(), nodeapi.Warm{Image: "rc", Wait: true})); !result.Profiled || !result.Done {
			t.Errorf("got %+v", result)
		}
		f.stopOrigin()
		f.expect(h.attachStale("vm", "rc"), f.image)
	})
}

func TestOnlyAHostThatBootedTheParentWarmsANewImage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		veteran := f.newHost()
		f.expect(veteran.attach("vm", "rc"), f.image)
		must.Get(veteran.Detach(t.Context(), nodeapi.Detach{VM: "vm"}))
		veteran.restart()
		bystander := f.newHost()

		next := bytes.Clone(f.image)
		copy(next[1<<20:], randomImage(2)[:100<<10])
		record := f.publish("rc2", "rc", next)
		eventually(t, "the new image is warm", func() bool { return !veteran.node.resolver.cold(record.Digest) })
		if known := bystander.node.resolver.known.Get(); len(known) != 0 {
			t.Errorf("the bystander looked up %v", known)
		}
		must.Do(bystander.node.Close())
		f.stopOrigin()
		f.expect(veteran.attachStale("vm", "rc2"), next)
	})
}
