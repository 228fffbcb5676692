package node

import "testing"

func TestARackDefaultsToTheSubnetOfTheFirstOwnAddress(t *testing.T) {
	if got := subnetOf("a-name:7401", "[::]:7401", "127.0.0.1:7401"); got != "127.0.0.0/8" {
		t.Errorf("the subnet is %q", got)
	}
	if got := subnetOf("a-name:7401"); got != "" {
		t.Errorf("a name has the subnet %q", got)
	}
}
