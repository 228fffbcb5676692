package address

import (
	"net/netip"
	"strings"
	"testing"

	"swarmboot/internal/swarm/further"
	"swarmboot/test/must"
)

// survey reads addresses such as "wg 10.0.0.2/24 temporary", and routes such as "10.0.0.2 10.0.0.1".
func survey(own, routes []string) Survey {
	devices := map[string]int{"eth0": 1, "eth1": 2, "wg": 3, "docker": 4}
	s := Survey{Kinds: map[int]Kind{3: Tunnel, 4: GuestBridge}}
	for _, text := range own {
		words := strings.Fields(text)
		s.Own = append(s.Own, Own{Prefix: netip.MustParsePrefix(words[1]), Device: devices[words[0]], Temporary: strings.HasSuffix(text, "temporary"),
			Deprecated: strings.HasSuffix(text, "deprecated")})
	}
	for _, text := range routes {
		if from, to, found := strings.Cut(text, " "); found {
			s.Routes = append(s.Routes, Route{netip.MustParseAddr(from), netip.MustParseAddr(to)})
		} else {
			s.Partial = true
		}
	}
	return s
}

// N2615 to N2618.
func TestAHostOffersTheAddressesThatPeersCanReach(t *testing.T) {
	type list = []string
	dual := list{"eth0 2001:db8::2/64", "eth0 10.0.0.2/24", "docker 172.17.0.1/16"}
	tunnelled := list{"wg 100.64.0.2/24", "eth0 10.0.0.2/24"}
	for name, c := range map[string]struct {
		own, routes list
		last, want  string
	}{
		"a privacy address": {list{"eth0 2001:db8::f00/64 temporary", "eth0 2001:db8::2/64"}, list{"2001:db8::f00 2001:db8:1::1"}, "2001:db8::f00", "2001:db8::2"},
		"nothing else":      {list{"eth0 2001:db8::f00/64 temporary"}, list{"2001:db8::f00 2001:db8::1"}, "", "2001:db8::f00"},
		"a new prefix": {list{"eth0 2001:db8::2/64 deprecated", "eth0 2001:db8:2::2/64"}, list{"2001:db8:2::2 2001:db8:1::1", "unknown"}, "2001:db8::2",
			"2001:db8:2::2"},
		"both families":             {dual, list{"2001:db8::2 2001:db8::1", "10.0.0.2 10.0.0.1"}, "", "10.0.0.2 2001:db8::2"},
		"both, after an upgrade":    {dual, list{"2001:db8::2 2001:db8::1", "10.0.0.2 10.0.0.1"}, "2001:db8::2", "2001:db8::2 10.0.0.2"},
		"an origin with only IPv6":  {dual, list{"2001:db8::2 2001:db8::1"}, "", "2001:db8::2 10.0.0.2"},
		"a far origin":              {tunnelled, list{"100.64.0.2 100.64.0.1", "10.0.0.2 10.1.0.1"}, "100.64.0.2", "10.0.0.2 100.64.0.2"},
		"only far origins":          {tunnelled, list{"100.64.0.2 100.64.0.1"}, "", "100.64.0.2 10.0.0.2"},
		"the near name is lost":     {tunnelled, list{"100.64.0.2 100.64.0.1", "unknown"}, "10.0.0.2", "10.0.0.2 100.64.0.2"},
		"a network for management":  {list{"eth0 10.9.0.2/24", "eth1 10.0.0.2/24"}, list{"10.0.0.2 10.1.0.1"}, "10.9.0.2", "10.0.0.2"},
		"an origin in a container":  {dual, list{"172.17.0.1 172.17.0.2", "10.0.0.2 10.1.0.1"}, "", "10.0.0.2 2001:db8::2"},
		"a cloud, and a tunnel":     {list{"wg 100.64.0.2/24", "eth0 10.0.0.2/32"}, list{"100.64.0.2 100.64.0.1", "10.0.0.2 10.0.0.1"}, "", "10.0.0.2 100.64.0.2"},
		"a tunnel that is Ethernet": {list{"eth1 100.64.0.2/30", "eth0 10.0.0.2/24"}, list{"100.64.0.2 100.64.9.1", "10.0.0.2 10.0.0.1"}, "100.64.0.2", "10.0.0.2 100.64.0.2"},
		"no route":                  {list{"docker 172.17.0.1/16", "eth0 10.0.0.2/24"}, nil, "", "10.0.0.2"},
	} {
		last, _ := netip.ParseAddr(c.last)
		choice := survey(c.own, c.routes).Choose(last)
		if got := further.Join(append([]netip.Addr{choice.Addr()}, choice.Also...)); got != c.want || choice.Routed != (len(c.routes) > 0) {
			t.Errorf("%s: it offers %s (routed: %v), and not %s", name, got, choice.Routed, c.want)
		}
	}
}

func TestAMachineHasOnlyItsOwnAddressesOffGuestsBridges(t *testing.T) {
	s := survey([]string{"eth0 10.0.0.2/24", "eth1 10.1.0.2/24", "docker 172.17.0.1/16"}, nil)
	for text, want := range map[string]bool{"10.0.0.2": true, "10.1.0.2": true, "10.0.0.3": false, "10.1.0.3": false, "172.17.0.1": false} {
		if s.Has(netip.MustParseAddr(text)) != want {
			t.Errorf("it has %s: %v", text, !want)
		}
	}
}

func TestTheKernelListsTheLoopbackAddressWithItsSubnet(t *testing.T) {
	own, _ := Survey{Own: must.Get(List())}.Find(netip.MustParseAddr("192.0.2.99"), netip.MustParseAddr("127.0.0.1"))
	if own.Subnet() != "127.0.0.0/8" || (Own{}).Subnet() != "" {
		t.Errorf("it is %+v, in the subnet %q", own, own.Subnet())
	}
}
