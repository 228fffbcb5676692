package rig

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"

	"swarmboot/internal/lab/netlab"
	"swarmboot/internal/lab/shape"
)

func (r *Rig) makeNetwork() (address func(machine int) string, err error) {
	if r.config.Namespaces {
		r.network, err = netlab.New(r.networkPlan())
		if err == nil {
			r.undo = append(r.undo, r.network.Close)
		}
		return func(i int) string { return netlab.IP(i) + ":7400" }, err
	}
	// Machines share a port below the ephemeral range, on a block of loopback addresses that
	// this listener claims against other rigs.
	for range 20 {
		block, port := 1+rand.IntN(250), 20000+rand.IntN(10000)
		var claim net.Listener
		claim, err = net.Listen("tcp", fmt.Sprintf("127.%d.255.1:%d", block, port))
		if err == nil {
			r.undo = append(r.undo, claim.Close)
			return func(i int) string { return fmt.Sprintf("127.%d.%d.%d:%d", block, i/250, 1+i%250, port) }, nil
		}
	}
	return nil, err
}

// places lists the machines in the network's order: the origins, the hosts, the witnesses and the publisher.
// The last two are at the main site.
func (r *Rig) places() []shape.Machine {
	witnesses := slices.Repeat([]shape.Machine{{Rack: shape.NoRack, Mbit: r.config.HostMbit}}, r.config.Witnesses)
	return slices.Concat(r.farm.Origins, r.farm.Hosts, witnesses, []shape.Machine{{Rack: shape.NoRack}})
}

// networkPlan has a router for each site, and then one for each rack, unless uplinks have no limit.
func (r *Rig) networkPlan() (plan netlab.Plan) {
	for _, site := range r.farm.Sites {
		plan.Routers = append(plan.Routers, netlab.Router{Mbit: site.Mbit, RoundTrip: site.RoundTrip})
	}
	for _, rack := range r.routedRacks() {
		plan.Routers = append(plan.Routers, netlab.Router{Parent: rack.Site, Mbit: rack.Mbit})
	}
	for _, place := range r.places() {
		m := netlab.Machine{Router: place.Site, Mbit: place.Mbit}
		if place.Rack != shape.NoRack && r.routedRacks() != nil {
			m.Router = len(r.farm.Sites) + place.Rack
		}
		plan.Machines = append(plan.Machines, m)
	}
	return plan
}

func (r *Rig) routedRacks() []shape.Rack {
	if r.config.Network.UplinkMbit == 0 {
		return nil
	}
	return r.farm.Racks
}

// Crossings is what has crossed the sites' links and the racks' uplinks since the last call, by the kernel's count.
// Uplinks of no limit are not counted.
func (r *Rig) Crossings() (c shape.Crossings, err error) {
	for router := 1; router < len(r.farm.Sites)+len(r.routedRacks()); router++ {
		in, out, err := r.network.Crossed(router)
		if err != nil {
			return c, err
		}
		before := r.crossed[router]
		r.crossed[router] = shape.SiteCrossing{In: in, Out: out}
		if router < len(r.farm.Sites) {
			c.AddSite(r.farm.Sites[router].Name, in-before.In, out-before.Out)
		} else {
			c.IntoRacks += in - before.In
		}
	}
	return c, nil
}
