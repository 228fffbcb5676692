package grid

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

const (
	minRow = 4  // smaller racks are pooled, so that a piece has all of its alternate delegates
	maxRow = 64 // larger racks are split, since a host has a link to each of its row
)

// row is hosts that fetch each piece once between them.
type row struct {
	candidate
	name    string
	members []Member // in order of address
}

func newRow(name string, members []Member) *row {
	r := &row{candidate: candidate{seed: hash(name)}, name: name, members: slices.Clone(members)} // or it would keep a whole roster alive
	excused := excusesEmptyHosts(members)
	serves := func(m Member) bool { return m.Stock != Empty || !excused }
	speeds := make([]int, len(members))
	for i, m := range members {
		if serves(m) {
			speeds[i] = m.Mbit
		}
	}
	r.mbit = pace(speeds, backers(len(members)))
	players := make([]player, len(members))
	for i, m := range members {
		if serves(m) {
			players[i] = player{hash(m.Addr), weigh(m.Mbit, r.mbit)}
			r.weight += players[i].weight
		}
	}
	r.deal = dealSlots(players)
	return r
}

func byAddr(a, b Member) int { return cmp.Compare(a.Addr, b.Addr) }
func byName(a, b *row) int   { return cmp.Compare(a.name, b.name) }

// division lists the hosts of each row, by its name.
type division map[string][]Member

// divide puts a site's sorted hosts in rows, and returns those that have a live host.
func divide(members []Member) division {
	rows := division{}
	var pooled []Member
	for label, rack := range groupBy(members, func(m Member) string { return m.Rack }) {
		if label == "" || len(rack) < minRow {
			pooled = append(pooled, rack...)
		} else {
			rows.split("rack/"+label, rack, 0, func(m Member) string { return m.Addr })
		}
	}
	slices.SortFunc(pooled, byAddr)
	rows.split("pool", pooled, 0, func(m Member) string { return cmp.Or(m.Rack, m.Addr) })
	rows.foldSmall()
	return rows
}

// split halves a group of hosts by one bit of a hash after another, until each part fits in a row. So a host
// that joins splits at most its own row.
func (d division) split(name string, members []Member, bit int, together func(Member) string) {
	if len(members) > maxRow && bit < 64 {
		for side, half := range groupBy(members, func(m Member) uint64 { return hash(together(m)) >> bit & 1 }) {
			d.split(fmt.Sprint(side, name), half, bit+1, together)
		}
	} else if slices.ContainsFunc(members, func(m Member) bool { return !m.Down }) {
		d[name] = members
	}
}

// foldSmall moves the hosts of each row that is too small into the last one that is not.
// A host has a link for each of its slots, so one that was alone would link to a thousand others.
func (d division) foldSmall() {
	var last string
	var strays []Member
	for name, members := range d {
		if len(members) < minRow {
			strays = append(strays, members...)
		} else {
			last = max(last, name)
		}
	}
	if last != "" && len(strays) > 0 {
		maps.DeleteFunc(d, func(_ string, members []Member) bool { return len(members) < minRow })
		d[last] = slices.SortedFunc(slices.Values(append(strays, d[last]...)), byAddr)
	}
}
