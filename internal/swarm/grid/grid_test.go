package grid

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"swarmboot/test/slow"
)

func farm(hosts int, rack func(host int) string) (members []Member) {
	for i := range hosts {
		members = append(members, Member{Addr: fmt.Sprint("h", i), Rack: rack(i)})
	}
	return members
}

func racksOf(size int) func(int) string {
	return func(host int) string { return fmt.Sprint("r", host/size) }
}

func TestRoutesFallInRankAndUseOnlyNeighbours(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		racks := rapid.IntRange(1, 150).Draw(t, "racks")
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		members := farm(rapid.IntRange(1, 900).Draw(t, "hosts"), func(int) string {
			return []string{"", fmt.Sprint(random.IntN(racks))}[min(1, random.IntN(20))]
		})
		for i := 1; i < len(members); i++ {
			members[i].Down = random.IntN(10) == 0
		}
		g := New(members)
		view := g.View("h0")
		neighbours := view.Column()
		for _, m := range view.Row() {
			neighbours = appendLive(neighbours, m)
		}
		for range 300 {
			key := random.Uint64()
			rank, route := view.Route(nil, key)
			for _, addr := range route {
				if next, _ := g.View(addr).Route(nil, key); next >= rank || !slices.Contains(neighbours, addr) {
					t.Fatalf("h0 (rank %d) would ask %s (rank %d); its neighbours are %v", rank, addr, next, neighbours)
				}
			}
		}
	})
}

func TestEachKeyHasOneRootAndLoadIsEven(t *testing.T) {
	const keys = 4000
	for name, members := range map[string][]Member{
		"one rack":   farm(10, racksOf(10)),
		"uneven":     farm(46, racksOf(20)),
		"unlabelled": farm(60, func(int) string { return "" }),
	} {
		g, load := New(members), map[string]int{}
		for key := range uint64(keys) {
			roots := 0
			for _, m := range members {
				if g.View(m.Addr).isRoot(key) {
					roots++
					load[m.Addr]++
				}
			}
			if roots != 1 {
				t.Fatalf("%s: key %d has %d roots", name, key, roots)
			}
		}
		for addr, count := range load {
			if count > keys/len(members)*3/2 {
				t.Errorf("%s: %s is the root of %d of %d keys", name, addr, count, keys)
			}
		}
	}
}

func TestLinksStayFew(t *testing.T) {
	for _, c := range []struct{ hosts, rackSize, links int }{
		{400, 20, 38}, {400, 1, 100}, {400, 400, 75}, {1000, 20, 68}, {10000, 20, 110},
	} {
		g := New(farm(c.hosts, racksOf(c.rackSize)))
		for host := 0; host < c.hosts; host += 7 {
			view := g.View(fmt.Sprint("h", host))
			if links := len(view.Row()) - 1 + len(view.Column()); links > c.links {
				t.Fatalf("%d hosts in racks of %d: a host has %d links, want at most %d", c.hosts, c.rackSize, links, c.links)
			}
		}
	}
}

func TestRowWithNoLiveHostOwnsNothing(t *testing.T) {
	members := farm(20, racksOf(10))
	for i := 10; i < 20; i++ {
		members[i].Down = true
	}
	view := New(members).View("h0")
	for key := range uint64(200) {
		if view.Delegate(key) == view.Position() && !view.isRoot(key) {
			t.Fatalf("key %d has its root in the dead rack", key)
		}
	}
}

func TestHostsOfAPartRackJoinAnotherRow(t *testing.T) {
	for hosts := 401; hosts < 400+minRow; hosts++ {
		view := New(farm(hosts, racksOf(20))).View("h400")
		if links := len(view.Row()) - 1 + len(view.Column()); links > 64 {
			t.Errorf("of %d hosts, one in the last rack has %d links", hosts, links)
		}
	}
}

func TestChangedGridIsTheGridOfItsRoster(t *testing.T) {
	slow.Test(t)
	rapid.Check(t, func(t *rapid.T) {
		racks := rapid.IntRange(1, 90).Draw(t, "racks")
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		byAddr, g := map[string]Member{}, New(nil)
		for range 20 {
			for range 1 << random.IntN(8) {
				m := Member{Addr: fmt.Sprint("h", random.IntN(600)), Rack: strings.Repeat("r", random.IntN(racks)), Down: random.IntN(5) == 0}
				if byAddr[m.Addr] = m; random.IntN(5) == 0 {
					delete(byAddr, m.Addr)
				}
			}
			members := slices.Collect(maps.Values(byAddr))
			if g = g.With(members); !reflect.DeepEqual(g.pods, New(members).pods) {
				t.Fatal("the grid depends on the rosters before")
			}
		}
	})
}

func TestOneHostsChangeRebuildsOneRow(t *testing.T) {
	members := farm(400, racksOf(20))
	before := New(members)
	members[0].Down = true
	after := before.With(members)
	for host := 0; host < len(members); host += 20 {
		addr := members[host].Addr
		if shared := &before.View(addr).Row()[0] == &after.View(addr).Row()[0]; shared != (host > 0) {
			t.Errorf("the row of %s is shared: %v", addr, shared)
		}
	}
}

func BenchmarkRosterBatchAt10000Hosts(b *testing.B) {
	members := farm(10000, racksOf(20))
	slices.SortFunc(members, byAddr)
	g := New(members)
	for i := 0; b.Loop(); i++ {
		members[i%len(members)].Down = !members[i%len(members)].Down
		g = g.With(members)
		g.View("h0")
	}
}

func TestOriginsShareTheKeysEquallyAndMostDelegatesNeedOnlyOne(t *testing.T) {
	const hosts, keys = 20, 10000
	view := New(farm(hosts, racksOf(hosts))).View("h0")
	var taken [2]int
	links := map[[2]int]bool{}
	for key := range uint64(keys) {
		origin := Origin(key, len(taken))
		taken[origin]++
		links[[2]int{view.Delegate(key), origin}] = true
	}
	if min(taken[0], taken[1]) < keys*48/100 || len(links) > hosts*5/4 {
		t.Errorf("the origins have %v keys, and %d delegates use %d links to them", taken, hosts, len(links))
	}
}

// isRoot reports whether this host is the key's first root.
func (v View) isRoot(key uint64) bool {
	got, _ := v.Route(nil, key)
	return got == rank(0, 0, 0)
}
