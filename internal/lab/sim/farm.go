// Package sim runs the real scheduler, upload queue and grid on a simulated farm. It models link
// rates, shared uplinks, round trips and processor time; a seed replays exactly.
package sim

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"swarmboot/internal/lab/shape"
	"swarmboot/internal/swarm/grid"
	"swarmboot/internal/swarm/sched"
)

// Config describes a farm.
type Config struct {
	Seed                     uint64
	Hosts, RackSize, Origins int
	Host, Origin             Machine
	RoundTrip                time.Duration
	// Shape, if set, takes the place of the three counts and of the machines' rates, and its faults are scheduled.
	Shape *shape.Farm
}

// Farm is one simulation. Hosts are numbered from 0, and the origins follow them.
type Farm struct {
	clock
	config      Config
	random      *rand.Rand
	members     []grid.Member
	hosts       []*host
	origins     []*origin
	originAddrs []string
	machines    map[string]*machine
	guests      []*guest
	booting     map[*guest]bool // those that Run waits for

	grid               *grid.Grid // of the latest roster
	uplinks, siteLinks []*duplex
}

// New starts a farm whose hosts all know each other, except for late ones.
func New(config Config) *Farm {
	if config.Shape == nil {
		config.Shape = shape.Even{Hosts: config.Hosts, Origins: config.Origins, RackSize: config.RackSize}.Farm()
	}
	f := &Farm{config: config, booting: map[*guest]bool{}, random: rand.New(rand.NewPCG(config.Seed, 0)), machines: map[string]*machine{}}
	for _, rack := range config.Shape.Racks {
		f.uplinks = append(f.uplinks, newDuplex(rack.Mbit, 0))
	}
	for _, site := range config.Shape.Sites {
		f.siteLinks = append(f.siteLinks, newDuplex(site.Mbit, site.RoundTrip))
	}
	for i, place := range config.Shape.Origins {
		o := &origin{machine: f.newMachine(config.Origin, place, fmt.Sprint("origin", i))}
		f.origins, f.originAddrs, f.machines[o.addr] = append(f.origins, o), append(f.originAddrs, o.addr), &o.machine
		o.start()
	}
	for i, place := range config.Shape.Hosts {
		h := &host{machine: f.newMachine(config.Host, place, fmt.Sprint("host", i))}
		f.hosts, f.machines[h.addr] = append(f.hosts, h), &h.machine
		f.members = append(f.members, grid.Member{Addr: h.addr, Site: h.site(), Rack: config.Shape.Racks[place.Rack].Name, Mbit: int(place.Mbit)})
	}
	f.grid = grid.New(f.roster())
	for _, h := range f.hosts {
		if !h.absent {
			h.grid = f.grid
			h.start()
		}
	}
	for _, step := range config.Shape.Faults.Steps {
		f.at(step.At, func() { f.apply(step) })
	}
	return f
}

func (f *Farm) newMachine(kind Machine, place shape.Machine, addr string) machine {
	kind.Rate = cmp.Or(bytesASecond(place.Mbit), kind.Rate)
	return machine{Machine: kind, farm: f, addr: addr, place: place, normalRate: kind.Rate, absent: place.Late, severed: map[*machine]bool{}}
}

// Preload has a host hold pieces from the start, by their numbers and keys.
func (f *Farm) Preload(host int, holds func(number int, key uint64) bool) {
	f.hosts[host].preloaded = holds
}

// AnnounceEmpty has the roster tell the shape's empty hosts from the others, as it does in a warm farm.
func (f *Farm) AnnounceEmpty() {
	for i, h := range f.hosts {
		if h.place.Empty {
			f.members[i].Stock = grid.Empty
		}
	}
	f.announce()
}

// Share tells which keys a host is now its rack's delegate for.
func (f *Farm) Share(host int) func(key uint64) bool {
	return f.hosts[host].grid.View(f.hosts[host].addr).Share().Holds
}

// Boot schedules a guest.
func (f *Farm) Boot(boot Boot) {
	g := &guest{Boot: boot, Outcome: Outcome{Host: boot.Host}, id: cmp.Or(boot.VM, math.MaxUint32-uint32(len(f.guests))), host: f.hosts[boot.Host]}
	f.guests, g.host.guests = append(f.guests, g), append(g.host.guests, g)
	if !f.config.Shape.Faults.LeavesDown(boot.Host) {
		f.booting[g] = true
	}
	f.at(boot.Start, func() { g.host.run(g.begin) })
}

// At schedules a call, such as a fault.
func (f *Farm) At(when time.Duration, call func()) { f.at(when, call) }

// Result is the state of a simulation.
type Result struct {
	sched.Counts // summed over the hosts
	Boots        []Outcome
	OriginsSent  int64
	HostsSent    int64
	LargestSent  int64 // by one host
	MostLinks    int   // dialled by one host
	Backlog      int   // prefetch still to do, and reads still waiting
	Crossings    shape.Crossings
	Events       uint64
}

// Run goes on until all guests have booted and then for settle, or until the limit.
// It does not wait for those whose host the shape's faults leave down.
func (f *Farm) Run(limit, settle time.Duration) Result {
	for more := true; more && len(f.booting) > 0; {
		more = f.step(limit)
	}
	for end, more := min(limit, f.now+settle), true; more; {
		more = f.step(end)
	}
	result := Result{Events: f.serial, Crossings: f.crossings()}
	for _, g := range f.guests {
		result.Boots = append(result.Boots, g.Outcome)
	}
	for _, o := range f.origins {
		result.OriginsSent += o.sent
	}
	for _, h := range f.hosts {
		result.HostsSent += h.sent
		result.LargestSent = max(result.LargestSent, h.sent)
		add(&result.Counts, h.before)
		if h.sched != nil {
			status := h.sched.Status()
			add(&result.Counts, status.Counts)
			result.MostLinks = max(result.MostLinks, status.Links)
			result.Backlog += status.Backlog + len(status.Waiting)
		}
	}
	return result
}

func add(sum *sched.Counts, more sched.Counts) {
	sum.FromPeers += more.FromPeers
	sum.FromOrigins += more.FromOrigins
	sum.FromOtherRacks += more.FromOtherRacks
}
