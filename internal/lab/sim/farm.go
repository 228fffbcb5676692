// Package sim runs the real scheduler, upload queue and grid on a simulated farm. It models link
// rates, round trips and processor time; a seed replays exactly.
package sim

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"swarmboot/internal/swarm/grid"
	"swarmboot/internal/swarm/sched"
)

// Config describes a farm.
type Config struct {
	Seed                     uint64
	Hosts, RackSize, Origins int
	Host, Origin             Machine
	RoundTrip                time.Duration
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
	booting     int
}

// New starts a farm whose hosts all know each other.
func New(config Config) *Farm {
	f := &Farm{config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), machines: map[string]*machine{}}
	for i := range config.Origins {
		o := &origin{machine: machine{Machine: config.Origin, farm: f, addr: fmt.Sprint("origin", i)}}
		f.origins, f.originAddrs, f.machines[o.addr] = append(f.origins, o), append(f.originAddrs, o.addr), &o.machine
		o.start()
	}
	for i := range config.Hosts {
		h := &host{machine: machine{Machine: config.Host, farm: f, addr: fmt.Sprint("host", i)}}
		f.hosts, f.machines[h.addr] = append(f.hosts, h), &h.machine
		f.members = append(f.members, grid.Member{Addr: h.addr, Rack: fmt.Sprint("rack", i/config.RackSize)})
	}
	shared := grid.New(f.members)
	for _, h := range f.hosts {
		h.grid = shared
		h.start()
	}
	return f
}

// Boot schedules a guest.
func (f *Farm) Boot(boot Boot) {
	g := &guest{Boot: boot, id: cmp.Or(boot.VM, math.MaxUint32-uint32(len(f.guests))), host: f.hosts[boot.Host]}
	f.guests, g.host.guests = append(f.guests, g), append(g.host.guests, g)
	f.booting++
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
	Events       uint64
}

// Run goes on until all guests have booted and then for settle, or until the limit.
func (f *Farm) Run(limit, settle time.Duration) Result {
	for more := true; more && f.booting > 0; {
		more = f.step(limit)
	}
	for end, more := min(limit, f.now+settle), true; more; {
		more = f.step(end)
	}
	result := Result{Events: f.serial}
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
