package grid

import (
	"maps"
	"math"
	"slices"

	"github.com/zeebo/xxh3"
)

// maxPods is the number of rows up to which every row is a pod of its own.
// Beyond it, larger pods keep the links few, at the price of one more hop.
const maxPods = 64

// Grid arranges a roster: hosts in rows, rows in pods. It never changes once made.
type Grid struct {
	members []Member // in order of address
	racks   map[string]rack
	pods    []*pod
}

// A pod's rows split one key line into equal ranges, and a row's hosts split another.
type pod struct {
	seed  uint64
	hosts int
	rows  []*row
}

type row struct {
	name    string
	members []Member
}

type place struct {
	pod       *pod
	row, host int // indexes in the pod and in the row
}

// New arranges members. Equal rosters give equal grids, whatever their order.
func New(members []Member) *Grid { return new(Grid).With(members) }

// With returns New(members), but takes the rows of unchanged racks from g.
func (g *Grid) With(members []Member) *Grid {
	members = slices.Clone(members)
	slices.SortFunc(members, byAddr) // quick if they are in order already
	g = &Grid{members: members, racks: g.racksOf(members)}
	rows := g.liveRows()
	podName := func(r *row) string { return r.name }
	if len(rows) > maxPods {
		// Another pod costs a host about two links, and another row of its own pod one.
		count := bucketCount(len(rows), 2*int(math.Sqrt(float64(len(rows)))))
		podName = func(r *row) string { return bucket(r.name, count) }
	}
	byPod := groupBy(rows, podName)
	for _, name := range slices.Sorted(maps.Keys(byPod)) {
		p := &pod{seed: xxh3.HashString(name), rows: byPod[name]}
		for _, r := range p.rows {
			p.hosts += len(r.members)
		}
		g.pods = append(g.pods, p)
	}
	return g
}

// View is the grid as one host sees it.
type View struct {
	grid *Grid
	self place
}

// View returns self's view. A host that is not in the grid sees only itself.
func (g *Grid) View(self string) View {
	for _, p := range g.pods {
		for i, r := range p.rows {
			if j, found := find(r.members, self); found {
				return View{g, place{p, i, j}}
			}
		}
	}
	return New([]Member{{Addr: self}}).View(self)
}

func find(sorted []Member, addr string) (int, bool) {
	return slices.BinarySearchFunc(sorted, Member{Addr: addr}, byAddr)
}

// Row returns this host's row, itself included. The slice is shared.
func (v View) Row() []Member { return v.self.pod.rows[v.self.row].members }

// Position is this host's index in Row.
func (v View) Position() int { return v.self.host }

// Members returns the whole roster, in order of address. The slice is shared.
func (v View) Members() []Member { return v.grid.members }

// Number is this host's index in Members.
func (v View) Number() int {
	i, _ := find(v.grid.members, v.Row()[v.self.host].Addr)
	return i
}

// Rack returns a host's rack label, and whether the roster lists the host.
func (v View) Rack(addr string) (string, bool) {
	i, found := find(v.grid.members, addr)
	if !found {
		return "", false
	}
	return v.grid.members[i].Rack, true
}

// IsDown reports whether the roster lists a host as down or draining.
func (v View) IsDown(addr string) bool {
	i, found := find(v.grid.members, addr)
	return found && v.grid.members[i].Down
}

// Column returns the live hosts of other rows whose ranges overlap this host's.
// With Row, they are all the hosts that a route can name.
func (v View) Column() (addrs []string) {
	for _, p := range v.grid.pods {
		rows := p.rows
		if p != v.self.pod {
			rows = overlapping(rows, v.self.row, len(v.self.pod.rows))
		}
		for _, r := range rows {
			if r != v.self.pod.rows[v.self.row] {
				for _, m := range overlapping(r.members, v.self.host, len(v.Row())) {
					addrs = appendLive(addrs, m)
				}
			}
		}
	}
	return addrs
}

// overlapping returns the items whose equal ranges overlap range i of n.
func overlapping[T any](items []T, i, n int) []T {
	return items[i*len(items)/n : ((i+1)*len(items)+n-1)/n]
}
