package link

import (
	"errors"
	"net"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"swarmboot/internal/image/piece"
	"swarmboot/test/must"
)

// No test may run on the main thread, whose network is the one that /proc/self shows.
func init() { runtime.LockOSThread() }

// twoCards moves the test to a network in which its addresses are on one card, and some hosts are reached by another.
func twoCards(t *testing.T) {
	runtime.LockOSThread() // the thread ends with the test
	if err := syscall.Unshare(syscall.CLONE_NEWNET); err != nil {
		t.Skip("needs a network of its own:", err)
	}
	ip := exec.Command("ip", "-batch", "-")
	ip.Stdin = strings.NewReader(`link set lo up
		link add fast type veth peer name slow
		link set fast up
		link set slow up
		addr add 10.61.1.1/24 dev fast
		addr add fd01::1/64 dev fast nodad
		route add 10.61.2.0/24 dev slow
		route add fd02::/64 dev slow
`)
	if out, err := ip.CombinedOutput(); err != nil {
		t.Skipf("cannot make the cards: %v: %s", err, out)
	}
}

// stuckLink returns a link whose first piece will stay at its card.
func stuckLink(s *Server, local, remote string) *Client {
	c := &Client{server: s, route: route{local: &net.TCPAddr{IP: net.ParseIP(local)}, remote: &net.TCPAddr{IP: net.ParseIP(remote)}}}
	c.sender = sender{unsent: func() int { return 0 }, backlog: func() (int, int) { return piece.MaxStored, piece.MaxStored }}
	c.followRoute(0)
	return c
}

func (c *Client) sends() bool { return c.uplink.admits(&c.sender, piece.MaxStored, 0) }

func TestASlowCardHoldsNoOtherBack(t *testing.T) {
	twoCards(t)
	for _, ips := range [][3]string{{"10.61.1.1", "10.61.1.2", "10.61.2.2"}, {"fd01::1", "fd01::2", "fd02::2"}} {
		s := NewServer(true, coldStore{}, nil, nil)
		first, second, other := stuckLink(s, ips[0], ips[2]), stuckLink(s, ips[0], ips[2]), stuckLink(s, ips[0], ips[1])
		if a, b, c := first.sends(), second.sends(), other.sends(); !a || b || !c || other.uplink.card == nil {
			t.Errorf("from %s, two links of one card sent %v and %v, and that of card %v sent %v", ips[0], a, b, other.uplink.card, c)
		}
		for _, c := range []*Client{first, second, other} {
			c.leaveUplink()
		}
		if len(s.uplinks) > 0 {
			t.Errorf("%d uplinks outlast their links", len(s.uplinks))
		}
	}
}

func TestALinkFollowsItsRouteToAnotherCard(t *testing.T) {
	twoCards(t)
	s := NewServer(true, coldStore{}, nil, nil)
	moved, stays := stuckLink(s, "10.61.1.1", "10.61.1.2"), stuckLink(s, "10.61.1.1", "10.61.1.3")
	moved.sends()
	must.Pass(t, exec.Command("ip", "route", "add", "10.61.1.2", "dev", "slow").Run())
	moved.followRoute(routeLife)
	if !stays.sends() {
		t.Error("a piece at another card holds the link back")
	}
}

func TestARouteMayDependOnAConnectionsPorts(t *testing.T) {
	twoCards(t)
	for _, command := range []string{"route add default dev slow table 7", "rule add ipproto tcp sport 7400 dport 50000 table 7"} {
		if out, err := exec.Command("ip", strings.Fields(command)...).CombinedOutput(); err != nil {
			t.Skipf("cannot make the rule: %v: %s", err, out)
		}
	}
	for port, card := range map[int]string{50000: "slow", 50001: "fast"} {
		got := exitIndex(&net.TCPAddr{IP: net.ParseIP("10.61.1.1"), Port: 7400}, &net.TCPAddr{IP: net.ParseIP("10.61.1.2"), Port: port})
		if want := must.Get(net.InterfaceByName(card)).Index; got != want {
			t.Errorf("port %d is reached by interface %d, want %d", port, got, want)
		}
	}
}

func TestTheKernelSaysWhetherACardHasClasses(t *testing.T) {
	twoCards(t)
	index := must.Get(net.InterfaceByName("fast")).Index
	if findCard(index).queueKind() != noQueue {
		t.Error("a card with no queue has one")
	}
	for queue, want := range map[string]bool{"htb": true, "tbf rate 2mbit burst 16k latency 1s": false} {
		if out, err := exec.Command("tc", strings.Fields("qdisc replace dev fast root "+queue)...).CombinedOutput(); err != nil {
			t.Skipf("cannot make the queue: %v: %s", err, out)
		}
		if slices.Contains(kindsWithClasses, findCard(index).queueKind()) != want {
			t.Errorf("%s has classes: want %v", queue, want)
		}
	}
}

func TestAskingAboutACardAnnouncesNoChange(t *testing.T) {
	twoCards(t)
	if out, err := exec.Command("tc", "qdisc", "replace", "dev", "fast", "root", "htb").CombinedOutput(); err != nil {
		t.Skipf("cannot make the queue: %v: %s", err, out)
	}
	monitor := must.Get(unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE))
	defer unix.Close(monitor)
	must.Pass(t, unix.Bind(monitor, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: unix.RTMGRP_TC}))
	if findCard(must.Get(net.InterfaceByName("fast")).Index).queueKind() != "htb" {
		t.Error("htb has no classes")
	}
	// The kernel announces within the request.
	if n, err := unix.Read(monitor, make([]byte, 4096)); !errors.Is(err, unix.EAGAIN) {
		t.Errorf("a listener for traffic control heard %d bytes (%v)", n, err)
	}
}

func TestAVirtualInterfaceIsCountedAtItsCard(t *testing.T) {
	twoCards(t)
	if out, err := exec.Command("ip", "link", "add", "link", "fast", "name", "virtual", "type", "macvlan").CombinedOutput(); err != nil {
		t.Skipf("cannot make the interface: %v: %s", err, out)
	}
	index := func(name string) int { return must.Get(net.InterfaceByName(name)).Index }
	for name, card := range map[string]string{"virtual": "fast", "fast": "fast", "slow": "slow", "lo": "lo"} {
		if got := lowest(index(name)); got != index(card) {
			t.Errorf("%s sends on interface %d, want %s", name, got, card)
		}
	}
}

func TestTheVLANsOfOneCardAreServedInTurn(t *testing.T) {
	twoCards(t)
	s := NewServer(true, coldStore{}, nil, nil)
	var links []*Client
	for vlan, host := range map[string]string{"red": "10.61.1.2", "blue": "10.61.1.3"} {
		if out, err := exec.Command("ip", "link", "add", "link", "fast", "name", vlan, "up", "type", "macvlan").CombinedOutput(); err != nil {
			t.Skipf("cannot make the interface: %v: %s", err, out)
		}
		must.Pass(t, exec.Command("ip", "route", "add", host, "dev", vlan).Run())
		links = append(links, stuckLink(s, "10.61.1.1", host))
	}
	if links[0].route.index == links[1].route.index {
		t.Fatal("both links leave by one interface")
	}
	if first, second := links[0].sends(), links[1].sends(); !first || second {
		t.Errorf("one link sent %v, and while its piece was at the card the other sent %v", first, second)
	}
}
