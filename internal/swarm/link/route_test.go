package link

import (
	"net"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/sendqueue"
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
		addr add 10.77.1.1/24 dev fast
		addr add fd01::1/64 dev fast nodad
		route add 10.77.2.0/24 dev slow
		route add fd02::/64 dev slow
`)
	if out, err := ip.CombinedOutput(); err != nil {
		t.Skipf("cannot make the cards: %v: %s", err, out)
	}
}

func TestASlowCardHoldsNoOtherBack(t *testing.T) {
	twoCards(t)
	for _, ips := range [][3]string{{"10.77.1.1", "10.77.1.2", "10.77.2.2"}, {"fd01::1", "fd01::2", "fd02::2"}} {
		s := NewServer(true, coldStore{}, nil, nil)
		var leaves []func()
		// The first piece of a link stays at its card.
		sends := func(remote string) bool {
			c := &Client{server: s}
			leaves = append(leaves, c.joinUplink(&net.TCPAddr{IP: net.ParseIP(ips[0])}, &net.TCPAddr{IP: net.ParseIP(remote)}))
			if c.uplink.card == nil {
				t.Errorf("the link to %s has no card", remote)
			}
			c.sender = sender{queue: sendqueue.New(false).Open(func() {}), backlog: func() (int, int) { return piece.MaxStored, piece.MaxStored }}
			return c.uplink.admits(&c.sender, piece.MaxStored, 0)
		}
		if first, second, other := sends(ips[2]), sends(ips[2]), sends(ips[1]); !first || second || !other {
			t.Errorf("from %s, two links of one card sent %v and %v, and the other card's %v", ips[0], first, second, other)
		}
		for _, leave := range leaves {
			leave()
		}
		if len(s.uplinks) > 0 {
			t.Errorf("%d uplinks outlast their links", len(s.uplinks))
		}
	}
}
