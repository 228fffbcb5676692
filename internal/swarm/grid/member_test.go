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
