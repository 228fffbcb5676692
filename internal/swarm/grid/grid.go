package grid

import (
	"maps"
	"math"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"
)

// maxPods is the number of rows up to which every row is a pod of its own. Beyond it, a root would send
// too many copies of each piece, so rows are grouped, at the price of one more hop.
const maxPods = 64

// Grid arranges a roster: hosts in rows, rows in pods, and pods in sites. It never changes once made.
type Grid struct {
	members []Member // in order of address
	sites   map[string]*site
}

type site struct {
	members []Member        // in order of address
	rows    map[string]*row // by name
	pods    []*pod
	roots   *election // among pods
}

type pod struct {
	candidate
	rows      []*row
	delegates *election // among rows
}

// New arranges members. Equal rosters give equal grids, whatever their order.
func New(members []Member) *Grid { return new(Grid).With(members) }

// With returns New(members), but takes the rows and pods that have not changed from g.
func (g *Grid) With(members []Member) *Grid {
	members = slices.Clone(members)
	slices.SortFunc(members, byAddr) // quick if they are in order already
	next := &Grid{members: members, sites: map[string]*site{}}
	for name, hosts := range groupBy(members, func(m Member) string { return m.Site }) {
		before := g.sites[name]
		if before == nil {
			before = &site{roots: unopposed}
		}
		next.sites[name] = before.with(hosts)
	}
	return next
}

func (s *site) with(members []Member) *site {
	next := &site{members: members, rows: map[string]*row{}}
	for name, hosts := range divide(members) {
		if r := s.rows[name]; r != nil && slices.Equal(r.members, hosts) {
			next.rows[name] = r
		} else {
			next.rows[name] = newRow(name, hosts)
		}
	}
	byPod := groupBy(slices.SortedFunc(maps.Values(next.rows), byName), podSeed(len(next.rows)))
	for _, seed := range slices.Sorted(maps.Keys(byPod)) {
		if i := slices.IndexFunc(s.pods, func(p *pod) bool { return p.seed == seed && slices.Equal(p.rows, byPod[seed]) }); i >= 0 {
			next.pods = append(next.pods, s.pods[i])
		} else {
			next.pods = append(next.pods, newPod(seed, byPod[seed]))
		}
	}
	if slices.Equal(next.pods, s.pods) {
		next.roots = s.roots
		return next
	}
	candidates := make([]candidate, len(next.pods))
	for i, p := range next.pods {
		candidates[i] = p.candidate
	}
	next.roots = elect(candidates)
	return next
}

// podSeed returns the function that gives the rows of one pod the same number.
func podSeed(rows int) func(*row) uint64 {
	if rows <= maxPods {
		return func(r *row) uint64 { return r.seed }
	}
	// A power of two near the square root changes seldom, so that one row's joining moves no other row.
	pods := uint64(1) << bits.Len(uint(math.Sqrt(float64(rows))))
	return func(r *row) uint64 { return mix(1 + r.seed%pods) }
}

func newPod(seed uint64, rows []*row) *pod {
	p := &pod{candidate: candidate{seed: seed}, rows: rows}
	candidates, speeds := make([]candidate, len(rows)), make([]int, len(rows))
	for i, r := range rows {
		candidates[i], speeds[i] = r.candidate, r.mbit
		p.weight += r.weight
	}
	p.mbit, p.delegates = pace(speeds, min(backers(len(rows)), len(rows))), elect(candidates)
	if len(rows) == 1 {
		p.deal = rows[0].deal
	}
	return p
}

func hash(name string) uint64 { return xxh3.HashString(name) }

// golden is 2^64 over the golden ratio. Its multiples lie far apart.
const golden = 0x9e3779b97f4a7c15

// mix scrambles the bits of x.
func mix(x uint64) uint64 {
	high, low := bits.Mul64(x^x>>32, golden)
	high, low = bits.Mul64(high^low, golden)
	return high ^ low
}

// groupBy keeps the items' order within each group.
func groupBy[T any, K comparable](items []T, key func(T) K) map[K][]T {
	groups := map[K][]T{}
	for len(items) > 0 { // neighbours mostly have one key, and such a run needs no copy
		k, run := key(items[0]), 1
		for run < len(items) && key(items[run]) == k {
			run++
		}
		if earlier, found := groups[k]; found {
			groups[k] = append(earlier, items[:run]...)
		} else {
			groups[k] = items[:run:run]
		}
		items = items[run:]
	}
	return groups
}
