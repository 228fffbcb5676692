package grid

import "testing"

func TestASiteWhoseHostsAreAllDownHarmsNoOther(t *testing.T) {
	near, far := Member{Addr: "near:1", Site: "a"}, Member{Addr: "far:1", Site: "b"}
	g := New([]Member{near, far})
	for _, far.Down = range []bool{true, false} {
		g = g.With([]Member{near, far})
		if rank, route := g.View(near.Addr).Route(nil, 1); rank != 1 || len(route) > 0 {
			t.Errorf("the near host has rank %d and the route %v", rank, route)
		}
	}
}
