package node

import (
	"slices"

	"swarmboot/internal/swarm/grid"
	"swarmboot/internal/swarm/speed"
)

// startGauge measures the host's link. Like every other host, this one routes by the result only once it is in the origins' roster.
func (n *Node) startGauge() {
	n.gauge = speed.New(speed.Config{
		Known: n.self.Load().Mbit, View: n.swarm.View, Trial: n.swarm.Trial, Busy: n.calm.Busy,
		OnChange: func(mbit int) {
			n.log.Info("measured the link", "mbit", mbit)
			n.origins.ReportNow()
		},
	})
	n.tasks.Go(func() { n.gauge.Run(n.ctx) })
}

// listedSpeed returns the speed that a roster gives for a host, or 0.
func listedSpeed(members []grid.Member, addr string) int {
	if i := slices.IndexFunc(members, func(m grid.Member) bool { return m.Addr == addr }); i >= 0 {
		return members[i].Mbit
	}
	return 0
}
