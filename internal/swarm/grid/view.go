package grid

import (
	"maps"
	"slices"
)

// View is the grid as one host sees it.
type View struct {
	grid *Grid
	site *site
	pod  *pod
	row  *row
	host int // its index in the row
}

// View returns self's view. A host that is not in the grid sees only itself.
func (g *Grid) View(self string) View {
	if i, listed := find(g.members, self); listed {
		s := g.sites[g.members[i].Site]
		for _, p := range s.pods {
			for _, r := range p.rows {
				if host, found := find(r.members, self); found {
					return View{g, s, p, r, host}
				}
			}
		}
	}
	return New([]Member{{Addr: self}}).View(self)
}

func find(sorted []Member, addr string) (int, bool) {
	return slices.BinarySearchFunc(sorted, Member{Addr: addr}, byAddr)
}

// Row returns this host's row, itself included. The slice is shared.
func (v View) Row() []Member { return v.row.members }

// Position is this host's index in Row.
func (v View) Position() int { return v.host }

// Part returns the fraction of the keys whose first delegate has the given index in Row.
func (v View) Part(position int) float64 { return float64(v.row.deal.held[position]) / slots }

// SiteIsEmpty reports whether over three quarters of the site's hosts are Empty.
func (v View) SiteIsEmpty() bool {
	empty := 0
	for _, m := range v.site.members {
		if m.Stock == Empty {
			empty++
		}
	}
	return 4*empty > 3*len(v.site.members)
}

// Lags reports whether a host of this row with that speed has less than a full share.
func (v View) Lags(mbit int) bool { return weigh(mbit, v.row.mbit) < fullWeight }

// SameDelegates reports whether Position and Delegate give the same in both views. The other may be the zero View.
func (v View) SameDelegates(other View) bool {
	return other.row != nil && v.host == other.host && len(v.Row()) == len(other.Row()) && v.row.deal.owner == other.row.deal.owner
}

// rings lists this host's row, its site and, if that is not everybody, the whole roster.
func (v View) rings() [3][]Member {
	if len(v.grid.sites) == 1 {
		return [3][]Member{v.Row(), v.site.members}
	}
	return [3][]Member{v.Row(), v.site.members, v.grid.members}
}

// TourLength is the number of steps after which Tour has named every host.
func (v View) TourLength() int {
	rings := v.rings()
	return len(rings[0]) + len(rings[1]) + len(rings[2])
}

// Tour returns one step of an endless walk through this host's row, then its site, and then all sites. In each,
// a host starts from itself, so that no host is everybody's first.
func (v View) Tour(step int) string {
	rings, ring := v.rings(), 0
	for step %= v.TourLength(); step >= len(rings[ring]); ring++ {
		step -= len(rings[ring])
	}
	start, _ := find(rings[ring], v.Row()[v.host].Addr)
	return rings[ring][(start+step)%len(rings[ring])].Addr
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

// Column returns, for each of this host's slots, the first live host of another row that its routes name.
// With Row, they are all the hosts that it asks while none fails. They are sorted.
func (v View) Column() (addrs []string) {
	for slot, owner := range v.row.deal.owner {
		if int(owner) == v.host {
			_, _, above := v.above(make([]string, 0, 2*choices), slot)
			addrs = append(addrs, above[:min(1, len(above))]...)
		}
	}
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

// Counterparts returns a live host of each other row of this pod, and of one row of each other pod of this site.
// Each has about this host's place in its row, so that no host is everybody's counterpart. They are sorted.
func (v View) Counterparts() (addrs []string) {
	for _, p := range v.site.pods {
		rows := p.rows
		if p != v.pod {
			rows = rows[slices.Index(v.pod.rows, v.row)*len(rows)/len(v.pod.rows):][:1]
		}
		for _, r := range rows {
			at := v.host * len(r.members) / len(v.Row())
			for r.members[at].Down { // every row has a live host
				at = (at + 1) % len(r.members)
			}
			if r != v.row {
				addrs = append(addrs, r.members[at].Addr)
			}
		}
	}
	slices.Sort(addrs)
	return addrs
}

// Scouts returns hosts that may have a way to the origins when this one has none: one of its row, one of another row, any one of its site,
// and one of another site. As round grows, they come to be every host of the roster. Hosts that are down count,
// since the origins list those that they cannot hear. The seed keeps any host from being everybody's first.
func (v View) Scouts(round int, seed uint64) []string {
	nth := func(of []string, n int) string { return of[(seed+uint64(n))%uint64(len(of))] }
	self := v.Row()[v.host]
	addrs := []string{v.Row()[(v.host+round)%len(v.Row())].Addr}
	if others := v.Counterparts(); len(others) > 0 {
		addrs = append(addrs, nth(others, round))
	}
	bySite := map[string][]string{}
	for _, m := range v.grid.members {
		bySite[m.Site] = append(bySite[m.Site], m.Addr)
	}
	addrs = append(addrs, nth(bySite[self.Site], round))
	delete(bySite, self.Site)
	if sites := slices.Sorted(maps.Keys(bySite)); len(sites) > 0 {
		addrs = append(addrs, nth(bySite[nth(sites, round)], round/len(sites)))
	}
	return slices.DeleteFunc(addrs, func(addr string) bool { return addr == self.Addr })
}
