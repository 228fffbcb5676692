package grid

import "testing"

func TestOnlyAFewHostsOfALargeFarmAskTheOrigins(t *testing.T) {
	const keys = 4000
	members := farm(400, racksOf(20))
	g := New(members)
	var views []View
	for _, m := range members {
		views = append(views, g.View(m.Addr))
	}
	load, links := map[int]int{}, map[[2]int]bool{}
	for key := range uint64(keys) {
		inlet := views[0].Inlet(key)
		for host, view := range views {
			if view.Delegate(key) != view.Position() {
				continue
			}
			_, route := view.Route(nil, key)
			if asksOrigin := len(route) == 0; asksOrigin != (members[host].Addr == inlet) {
				t.Fatalf("key %d has the inlet %s, and %s the route %v", key, inlet, members[host].Addr, route)
			} else if asksOrigin {
				load[host]++
				links[[2]int{host, Origin(key, 2)}] = true
			}
		}
	}
	if len(load) != inlets || len(links) != inlets {
		t.Errorf("%d hosts use %d links to the origins, want %d", len(load), len(links), inlets)
	}
	for host, count := range load {
		if count > keys/inlets*3/2 {
			t.Errorf("h%d is the inlet of %d of %d keys", host, count, keys)
		}
	}
}
