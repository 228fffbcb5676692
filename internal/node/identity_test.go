package node

import (
	"slices"
	"testing"
	"testing/fstest"
)

func TestOnlyRealCardsTellAMachineIfItHasAny(t *testing.T) {
	net := fstest.MapFS{}
	add := func(path, text string) { net[path] = &fstest.MapFile{Data: []byte(text + "\n")} }
	add("bonding_masters", "bond0")
	add("lo/address", "00:00:00:00:00:00")
	add("tun0/address", "")
	add("bond0/address", "aa:00:00:00:00:01")
	if cards := networkCards(net); !slices.Equal(cards, []string{"aa:00:00:00:00:01"}) {
		t.Errorf("with no real card it has %q", cards)
	}
	add("eth0/address", "aa:00:00:00:00:01")
	add("eth0/bonding_slave/perm_hwaddr", "52:54:00:00:00:02")
	add("eth0/device/vendor", "")
	add("eth1/address", "52:54:00:00:00:03")
	add("eth1/device/vendor", "")
	if cards := networkCards(net); !slices.Equal(cards, []string{"52:54:00:00:00:02", "52:54:00:00:00:03"}) {
		t.Errorf("it has %q", cards)
	}
}
