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
	minRow = 4  // smaller racks are pooled, so that a piece has all of its alternate delegates
	maxRow = 48 // larger racks are split, unless the farm is huge, since a host has a link to each of its row
)

// rack is the hosts that have one label, in order of address.
type rack struct {
	members []Member
	splits  uint64 // how many ways rows divides them; 0 if they are pooled
	rows    []*row
}

func byAddr(a, b Member) int { return cmp.Compare(a.Addr, b.Addr) }
func byName(a, b *row) int   { return cmp.Compare(a.name, b.name) }

// changedRacks returns the labels of the hosts in which two sorted rosters differ.
func changedRacks(before, after []Member) map[string]bool {
	changed := map[string]bool{}
	for len(before)+len(after) > 0 {
		switch {
		case len(before) > 0 && len(after) > 0 && before[0] == after[0]:
			before, after = before[1:], after[1:]
		case len(after) == 0 || len(before) > 0 && before[0].Addr <= after[0].Addr:
			changed[before[0].Rack], before = true, before[1:]
		default:
			changed[after[0].Rack], after = true, after[1:]
		}
	}
	return changed
}

// racksOf returns the racks of a new roster. Those that have not changed keep their rows.
func (g *Grid) racksOf(members []Member) map[string]rack {
	changed, racks := changedRacks(g.members, members), make(map[string]rack, len(g.racks))
	for label, r := range g.racks {
		if !changed[label] {
			racks[label] = r
		}
	}
	for _, m := range members {
		if changed[m.Rack] {
			racks[m.Rack] = rack{members: append(racks[m.Rack].members, m)}
		}
	}
	for label, r := range racks {
		splits := bucketCount(len(r.members), max(maxRow, side(members)))
		if label != "" && len(r.members) >= minRow && splits != r.splits {
			racks[label] = rack{r.members, splits, split(r.members, func(m Member) string { return "rack/" + label + "/" + bucket(m.Addr, splits) })}
		}
	}
	return racks
}

// liveRows returns the rows that have a live host, in order of name.
func (g *Grid) liveRows() (rows []*row) {
	var pooled []Member
	for _, r := range g.racks {
		rows = append(rows, r.rows...)
		if r.splits == 0 {
			pooled = append(pooled, r.members...)
		}
	}
	slices.SortFunc(pooled, byAddr)
	count := bucketCount(len(pooled), max(maxRow/2, side(g.members)*3/2))
	rows = append(rows, split(pooled, func(m Member) string { return "pool/" + bucket(cmp.Or(m.Rack, m.Addr), count) })...)
	slices.SortFunc(rows, byName)
	return foldSmall(rows)
}

// foldSmall moves the hosts of each row that is too small into the last one that is not. A host's
// links are about the farm's size over its row's, so one that was alone would link to everybody.
func foldSmall(rows []*row) []*row {
	var kept []*row
	var strays []Member
	for _, r := range rows {
		if len(r.members) < minRow {
			strays = append(strays, r.members...)
		} else {
			kept = append(kept, r)
		}
	}
	if len(kept) == 0 {
		return rows
	}
	if last := kept[len(kept)-1]; len(strays) > 0 {
		kept[len(kept)-1] = &row{last.name, slices.SortedFunc(slices.Values(append(strays, last.members...)), byAddr)}
	}
	return kept
}

// split deals sorted hosts into named rows, and returns those that have a live host.
func split(members []Member, name func(Member) string) (rows []*row) {
	groups := groupBy(members, name)
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		if slices.ContainsFunc(groups[name], func(m Member) bool { return !m.Down }) {
			rows = append(rows, &row{name, groups[name]})
		}
	}
	return rows
}

func side(members []Member) int { return int(math.Sqrt(float64(len(members)))) }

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
