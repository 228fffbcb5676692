package grid

import (
	"slices"
	"testing"
)

func TestDrainedHostsAreLeftOutOfEveryGridButTheirOwn(t *testing.T) {
	roster := []Member{{Addr: "a"}, {Addr: "b", Drain: Draining}, {Addr: "c", Drain: Drained, Down: true}}
	for self, want := range map[string][]Member{
		"a": {{Addr: "a"}, {Addr: "b", Down: true}},
		"b": {{Addr: "a"}, {Addr: "b"}},
		"c": {{Addr: "a"}, {Addr: "b", Down: true}, {Addr: "c"}},
	} {
		if got := SeenBy(self, roster); !slices.Equal(got, want) {
			t.Errorf("%s sees %v", self, got)
		}
	}
}

func TestTheSharesOfThoseThatAreUpCoverEveryKeyOnceAndFollowTheRoutes(t *testing.T) {
	roster := []Member{{Addr: "a", Down: true}, {Addr: "b", Drain: Draining}, {Addr: "c"}, {Addr: "d", Down: true}, {Addr: "e"}}
	view := func(self string) View { return New(SeenBy(self, roster)).View(self) }
	c, e := view("c").Share("a", "b", "d", "e"), view("e").Share("a", "b", "d")
	for key := range uint64(10_000) {
		_, route := view("e").Route(nil, key)
		if c.Holds(key) == e.Holds(key) || len(route) > 0 && !c.Holds(key) {
			t.Fatalf("the key %d has the route %v, and is held: %v, %v", key, route, c.Holds(key), e.Holds(key))
		}
	}
}
