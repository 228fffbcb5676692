package grid

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"
)

const (
	minRow = 4  // smaller racks are pooled
	maxRow = 48 // larger racks are split, unless the farm is huge
	// maxPods is the number of rows up to which every row is a pod of its own.
	maxPods = 64
)

// Grid arranges a roster: hosts in rows, rows in pods. It never changes once made.
type Grid struct {
	pods   []*pod
	places map[string]place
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
func New(members []Member) *Grid {
	g := &Grid{places: make(map[string]place, len(members))}
	rows := makeRows(members)
	podName := func(r *row) string { return r.name }
	if len(rows) > maxPods {
		// Another pod costs a host about two links, and another row of its own pod one.
		count := bucketCount(len(rows), 2*int(math.Sqrt(float64(len(rows)))))
		podName = func(r *row) string { return bucket(r.name, count) }
	}
	byPod := groupBy(rows, podName)
	for _, name := range slices.Sorted(maps.Keys(byPod)) {
		p := &pod{seed: xxh3.HashString(name), rows: byPod[name]}
		for i, r := range p.rows {
			p.hosts += len(r.members)
			for j, m := range r.members {
				g.places[m.Addr] = place{p, i, j}
			}
		}
		g.pods = append(g.pods, p)
	}
	return g
}

// makeRows returns the rows that have a live host, in order of name.
func makeRows(members []Member) (rows []*row) {
	side := int(math.Sqrt(float64(len(members))))
	rackSize, pooled := map[string]int{}, 0
	for _, m := range members {
		rackSize[m.Rack]++
	}
	isPooled := func(rack string) bool { return rack == "" || rackSize[rack] < minRow }
	for rack, size := range rackSize {
		if isPooled(rack) {
			pooled += size
		}
	}
	byRow := groupBy(members, func(m Member) string {
		if isPooled(m.Rack) {
			return "pool/" + bucket(cmp.Or(m.Rack, m.Addr), bucketCount(pooled, max(maxRow/2, side*3/2)))
		}
		return "rack/" + m.Rack + "/" + bucket(m.Addr, bucketCount(rackSize[m.Rack], max(maxRow, side)))
	})
	for _, name := range slices.Sorted(maps.Keys(byRow)) {
		hosts := byRow[name]
		if slices.ContainsFunc(hosts, func(m Member) bool { return !m.Down }) {
			slices.SortFunc(hosts, func(a, b Member) int { return cmp.Compare(a.Addr, b.Addr) })
			rows = append(rows, &row{name, hosts})
		}
	}
	return rows
}

// bucketCount is the power of two that splits n things into groups of about size at most.
// It changes seldom, so that one host's joining moves no other host.
func bucketCount(n, size int) uint64 { return 1 << bits.Len(uint((n-1)/size)) }

func bucket(name string, count uint64) string {
	return string(rune(xxh3.HashString(name) % count))
}

func groupBy[T any](items []T, name func(T) string) map[string][]T {
	groups := map[string][]T{}
	for _, item := range items {
		key := name(item)
		groups[key] = append(groups[key], item)
	}
	return groups
}

// View is the grid as one host sees it.
type View struct {
	grid *Grid
	self place
}

// View returns self's view. A host that is not in the grid sees only itself.
func (g *Grid) View(self string) View {
	at, ok := g.places[self]
	if !ok {
		return New([]Member{{Addr: self}}).View(self)
	}
	return View{g, at}
}

// Row returns this host's row, itself included. The slice is shared.
func (v View) Row() []Member { return v.self.pod.rows[v.self.row].members }

// Position is this host's index in Row.
func (v View) Position() int { return v.self.host }

// Knows reports whether the roster lists a host.
func (v View) Knows(addr string) bool {
	_, listed := v.grid.places[addr]
	return listed
}

// Rack returns a host's rack label.
func (v View) Rack(addr string) (string, bool) {
	at, ok := v.grid.places[addr]
	if !ok {
		return "", false
	}
	return at.pod.rows[at.row].members[at.host].Rack, true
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
