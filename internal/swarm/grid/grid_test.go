package grid

import (
	"fmt"
	"maps"
	"math"
	"math/bits"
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

func TestRoutesFallInRankStayInTheSiteAndBeginWithANeighbour(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		racks := rapid.IntRange(1, 150).Draw(t, "racks")
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		members := farm(rapid.IntRange(1, 900).Draw(t, "hosts"), func(int) string {
			return []string{"", fmt.Sprint(random.IntN(racks))}[min(1, random.IntN(20))]
		})
		for i := 1; i < len(members); i++ {
			members[i].Down, members[i].Mbit = random.IntN(10) == 0, []int{0, -1, 100, 400, 1000, math.MaxInt}[random.IntN(6)]
			members[i].Site = []string{"far", ""}[min(1, random.IntN(8))]
		}
		g := New(members)
		view := g.View("h0")
		neighbours := view.Column()
		for _, m := range view.Row() {
			neighbours = appendLive(neighbours, &m)
		}
		for range 300 {
			key := random.Uint64()
			rank, route := view.Route(nil, key)
			for _, addr := range route {
				other := g.View(addr)
				if next, _ := other.Route(nil, key); next >= rank || other.site != view.site || !slices.Contains(neighbours, route[0]) {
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

func TestLinksStayFewAndNoHostSendsMuchMoreThanItReads(t *testing.T) {
	for _, c := range []struct {
		hosts, rackSize, links int
		copies                 float64
	}{
		{400, 20, 74, 1.1}, {400, 1, 85, 1.25}, {400, 400, 85, 1.25}, {1000, 20, 74, 1.15}, {10000, 20, 74, 1.25}, {10000, 10000, 85, 1.4},
	} {
		members := farm(c.hosts, racksOf(c.rackSize))
		g, sends, links := New(members), map[string]int{}, 0
		for _, m := range members {
			view := g.View(m.Addr)
			links = max(links, len(view.Row())-1+len(view.Column()))
			for slot, owner := range view.row.deal.owner {
				if int(owner) == view.host {
					sends[m.Addr] += len(view.Row()) - 1
					if _, _, above := view.above(nil, slot); len(above) > 0 {
						sends[above[0]]++
					}
				}
			}
		}
		copies := float64(slices.Max(slices.Collect(maps.Values(sends)))) / slots
		t.Logf("%+v: at most %d links, and %.2f copies sent", c, links, copies)
		if links > c.links || copies > c.copies {
			t.Fail()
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
		if links := len(view.Row()) - 1 + len(view.Column()); links > 74 {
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
				m.Site, m.Mbit, m.Stock = fmt.Sprint(bits.Len(random.UintN(256))), random.IntN(2000)-500, []Stock{Empty, Filling, Stocked}[min(2, random.IntN(10))]
				byAddr[m.Addr] = m
				if random.IntN(5) == 0 {
					delete(byAddr, m.Addr)
				}
			}
			members := slices.Collect(maps.Values(byAddr))
			if g = g.With(members); !reflect.DeepEqual(g.sites, New(members).sites) {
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

func TestOriginsShareTheKeysEqually(t *testing.T) {
	const keys = 10000
	var taken [2]int
	for key := range uint64(keys) {
		taken[Origin(key, len(taken))]++
	}
	if min(taken[0], taken[1]) < keys*48/100 {
		t.Errorf("the origins have %v keys", taken)
	}
}

func TestATourLeavesTheSiteLastAndMissesNobody(t *testing.T) {
	members := farm(30, racksOf(10))
	for i := range members {
		members[i].Site = fmt.Sprint("site", i%2)
	}
	g, seen := New(members), map[string]bool{}
	view := g.View("h12")
	for step := range view.TourLength() {
		addr := view.Tour(step)
		if g.View(addr).site != view.site && len(seen) < len(members)/2 {
			t.Fatalf("step %d leaves the site, after only %v", step, seen)
		}
		seen[addr] = true
	}
	if len(seen) != len(members) {
		t.Errorf("the tour names %d hosts", len(seen))
	}
}

// isRoot reports whether this host is the key's first root.
func (v View) isRoot(key uint64) bool {
	got, _ := v.Route(nil, key)
	return got == rank(0, 0, 0)
}
