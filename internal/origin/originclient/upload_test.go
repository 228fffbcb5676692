package originclient

import (
	"slices"
	"testing"

	"swarmboot/internal/origin/originapi"
)

func TestLeasesAreTakenInOneOrderHoweverTheOriginsAreSpelled(t *testing.T) {
	for _, first := range []string{"10.0.0.1:1", "origin:1"} {
		const second = "10.0.0.2:1"
		q := Quorum{Client: &Client{origins: slices.Sorted(slices.Values([]string{first, second}))}, who: map[string]originapi.Identity{first: {Run: "A"}, second: {Run: "B"}}}
		if order := q.InLeaseOrder(); order[0] != first {
			t.Errorf("the order is %v", order)
		}
	}
}
