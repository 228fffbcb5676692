package further

import (
	"slices"
	"testing"

	"swarmboot/internal/swarm/grid"
)

func TestAFurtherAddressCountsOnlyIfItLeadsToOneHost(t *testing.T) {
	members := []grid.Member{
		{Addr: "[2001:db8::1]:7401", Also: "10.0.2.15 10.0.0.1 10.0.0.3"},
		{Addr: "[2001:db8::2]:7401", Also: "10.0.2.15"},
		{Addr: "10.0.0.3:7401"},
		{Addr: "[2001:db8::1]:7402", Also: "10.0.0.1"},
	}
	if got := Of(members, members[0].Addr); !slices.Equal(got, []string{"10.0.0.1"}) || Of(members, "origin:7400") != nil {
		t.Errorf("peers would try %v", got)
	}
}

func TestFurtherAddressesAreAFewNumbers(t *testing.T) {
	for also, good := range map[string]bool{"": true, "10.0.0.1 2001:db8::1": true, "a-name": false, " ": false, "fe80::1%eth0": false, "::1 ::2 ::3 ::4": false} {
		if err := Check(also); (err == nil) != good {
			t.Errorf("%q gives %v", also, err)
		}
	}
}
