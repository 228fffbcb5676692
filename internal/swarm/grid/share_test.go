package grid

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func checkEachRackHoldsEveryKey(t rapid.TB, members []Member) {
	var away []string
	for _, m := range members {
		if m.Down {
			away = append(away, m.Addr)
		}
	}
	g, racks := New(members), map[string][]Share{}
	for _, m := range members {
		if !m.Down {
			racks[m.Rack] = append(racks[m.Rack], g.View(m.Addr).Share(away...))
		}
	}
	for rack, shares := range racks {
		for key := range uint64(2000) {
			if !slices.ContainsFunc(shares, func(s Share) bool { return s.Holds(key) }) {
				t.Fatalf("nobody in rack %s holds key %d: %+v", rack, key, members)
			}
		}
	}
}

func TestASlowHostStandsInForItsWholeRack(t *testing.T) {
	checkEachRackHoldsEveryKey(t, []Member{
		{Addr: "a", Rack: "r", Mbit: 10000, Down: true}, {Addr: "b", Rack: "r", Mbit: 10000, Down: true}, {Addr: "c", Rack: "r", Mbit: 100},
	})
}

func TestARackOfAnySizeHoldsEveryKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		members := farm(rapid.IntRange(1, 16).Draw(t, "hosts"), func(int) string { return fmt.Sprint(rapid.IntRange(1, 4).Draw(t, "rack")) })
		for i := range members {
			members[i].Down = rapid.Bool().Draw(t, "down")
			members[i].Mbit = rapid.SampledFrom([]int{0, 100, 10000}).Draw(t, "speed")
		}
		checkEachRackHoldsEveryKey(t, members)
	})
}
