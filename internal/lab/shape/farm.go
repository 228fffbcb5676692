package shape

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// NoRack is the rack of an origin, which hangs on its site's core.
const NoRack = -1

// Farm is a Spec laid out. Its machines are numbered from 0: the hosts, and then the origins.
// Hosts come in order of site and rack, and no rack spans two sites.
type Farm struct {
	Hosts, Origins []Machine
	Sites          []Site // the main one first
	Racks          []Rack
	Faults         Schedule
}

// Machine is a host or an origin.
type Machine struct {
	Site, Rack int
	Mbit       float64
	Empty      bool // it has booted nothing, even if the farm is warm
	Late       bool // it is Empty, and absent until Joins
	Joins      time.Duration
}

// Site has the link that joins it to the main site. The main site's own is zero.
type Site struct {
	Name      string // "" if the farm has no other
	RoundTrip time.Duration
	Mbit      float64
}

// Rack has the uplink that joins it to its site's core.
type Rack struct {
	Name string
	Site int
	Mbit float64
}

// Lay makes an even farm uneven. The far sites take its last hosts.
func (s Spec) Lay(e Even) (*Farm, error) {
	near, err := s.nearHosts(e)
	if err != nil {
		return nil, err
	}
	f := s.place(e, near)
	for _, link := range s.Links {
		machines, err := f.resolve(link.Target, drawLinks)
		if err != nil {
			return nil, fmt.Errorf("--link: %w", err)
		}
		for _, n := range machines {
			f.Machine(n).Mbit = link.Mbit
		}
	}
	for _, target := range s.Empty {
		if err := f.eachHost(target, drawEmpty, func(m *Machine) { m.Empty = true }); err != nil {
			return nil, fmt.Errorf("--empty: %w", err)
		}
	}
	for _, late := range s.Late {
		if err := f.eachHost(late.Target, drawLate, func(m *Machine) { m.Empty, m.Late, m.Joins = true, true, late.At }); err != nil {
			return nil, fmt.Errorf("--late: %w", err)
		}
	}
	f.Faults, err = f.schedule(s.Faults)
	return f, err
}

// Farm lays out an even farm, whose rack size must be positive.
func (e Even) Farm() *Farm { return Network{}.place(e, e.Hosts) }

// nearHosts checks that the network fits the farm, and returns how many hosts it leaves at the main site.
func (n Network) nearHosts(e Even) (int, error) {
	if e.Hosts < 0 || e.Origins < 1 || e.RackSize < 1 {
		return 0, errors.New("a farm needs an origin, and at least 1 host in a rack")
	}
	if n.UplinkMbit != 0 && !(n.UplinkMbit >= leastMbit && n.UplinkMbit <= mostMbit) {
		return 0, fmt.Errorf("an uplink needs %g to %.0f Mb/s", leastMbit, mostMbit)
	}
	near := e.Hosts
	for _, far := range n.FarSites {
		if far.Hosts > near {
			return 0, fmt.Errorf("the far sites have more than the farm's %d hosts", e.Hosts)
		}
		near -= far.Hosts
	}
	return near, nil
}

// place deals the machines into sites and racks.
func (n Network) place(e Even, near int) *Farm {
	f := &Farm{}
	add := func(site Site, hosts, origins int) {
		number := len(f.Sites)
		if len(n.FarSites) > 0 {
			site.Name = fmt.Sprint("site", number)
		}
		f.Sites = append(f.Sites, site)
		f.Origins = append(f.Origins, slices.Repeat([]Machine{{Site: number, Rack: NoRack, Mbit: e.OriginMbit}}, origins)...)
		for i := range hosts {
			if i%e.RackSize == 0 {
				f.Racks = append(f.Racks, Rack{fmt.Sprint("rack", len(f.Racks)), number, n.UplinkMbit})
			}
			f.Hosts = append(f.Hosts, Machine{Site: number, Rack: len(f.Racks) - 1, Mbit: e.HostMbit})
		}
	}
	add(Site{}, near, e.Origins)
	for _, far := range n.FarSites {
		origins := 0
		if far.Origin {
			origins = 1
		}
		add(Site{RoundTrip: far.RoundTrip, Mbit: far.Mbit}, far.Hosts, origins)
	}
	return f
}

// Machine returns the host or origin of a number.
func (f *Farm) Machine(n int) *Machine {
	if n < len(f.Hosts) {
		return &f.Hosts[n]
	}
	return &f.Origins[n-len(f.Hosts)]
}

// Classes names the kind of each host, such as "near, slow" or "site1, fast, empty", by what sets it apart in this farm.
// A host is slow if any other has a faster link. Where all are alike, every name is the same.
func (f *Farm) Classes() []string {
	rate := func(m Machine) float64 {
		if m.Mbit == 0 {
			return math.Inf(1)
		}
		return m.Mbit
	}
	slowest, fastest := math.Inf(1), 0.0
	for _, m := range f.Hosts {
		slowest, fastest = min(slowest, rate(m)), max(fastest, rate(m))
	}
	classes := make([]string, len(f.Hosts))
	for i, m := range f.Hosts {
		var words []string
		for _, trait := range []struct {
			word    string
			applies bool
		}{
			{"near", m.Site == 0 && len(f.Sites) > 1}, {f.Sites[m.Site].Name, m.Site > 0},
			{"fast", rate(m) == fastest && slowest < fastest}, {"slow", rate(m) < fastest},
			{"empty", m.Empty && !m.Late}, {"late", m.Late},
		} {
			if trait.applies {
				words = append(words, trait.word)
			}
		}
		if words == nil {
			words = []string{"other"}
		}
		classes[i] = strings.Join(words, ", ")
	}
	return classes
}
