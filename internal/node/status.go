package node

import (
	"cmp"
	"context"
	"os"
	"slices"
	"strings"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/swarm/sched"
)

// Status describes the node.
func (n *Node) Status(ctx context.Context) (nodeapi.Status, error) {
	stats := n.swarm.Stats()
	view, self := n.swarm.View(), n.self.Load()
	status := nodeapi.Status{
		Version: n.config.Version, Addr: self.Addr, Site: self.Site, Rack: self.Rack, Started: n.started, Drain: n.drainState(n.disks.Guests()),
		FromPeers: stats.FromPeers, FromOrigins: stats.FromOrigins, FromOtherRacks: stats.FromOtherRacks, Sent: stats.Sent,
		Links: stats.Links, Cache: stats.Cache, Decoded: n.decoded.Stats(), Warming: n.warmer.names(), Origins: n.origins.CheckedIn(), Reads: n.reads.Reads(),
		Pause: n.pauses.Last(), Placing: n.placer.Unfinished(), GuestBytes: n.dir.GuestBytes(), Mbit: n.gauge.Mbit(), Share: view.Part(view.Position()),
		// JSON shows these as lists even when they are empty.
		Suspects: append([]string{}, stats.Suspects...), Waiting: append([]sched.Wait{}, stats.Waiting...),
	}
	for _, member := range n.withSelf(n.roster.Get()) {
		if !member.Down {
			status.Members++
		}
	}
	status.Key = n.config.Keys.Standing()
	var diskProblem, err error
	status.FreeBytes, diskProblem = n.dataDisk.State()
	status.FailedWrites, status.Problems = n.reads.FailedWrites(), []string{}
	for _, problem := range []error{diskProblem, n.config.Keys.Problem()} {
		if problem != nil {
			status.Problems = append(status.Problems, problem.Error())
		}
	}
	if why := n.origins.Absence(); why != nil {
		status.Problems = append(status.Problems, "no origin can be reached: "+strings.ReplaceAll(why.Error(), "\n", "; "))
	}
	status.VMs, err = n.disks.Disks(ctx)
	return status, err
}

// report is what the origins hear.
func (n *Node) report() originapi.Report {
	stats := n.swarm.Stats()
	hostname, _ := os.Hostname() // only a label
	report := originapi.Report{
		Hostname: hostname, Key: n.config.Keys.Trust(), Drain: n.drainState(n.disks.Guests()), Mbit: n.gauge.Mbit(),
		Started: n.started, FromPeers: stats.FromPeers, FromOrigins: stats.FromOrigins, Sent: stats.Sent,
		Reads: n.reads.Reads(), Suspects: stats.Suspects, Unreachable: stats.Unreachable, FailedWrites: n.reads.FailedWrites(), Pause: n.pauses.Last(),
	}
	report.KeyStanding, report.Revoked = n.config.Keys.Standing(), n.config.Keys.RevocationSum()
	report.SlowRead, report.Failed = n.reads.Latest()
	view := n.swarm.View()
	free, diskProblem := n.dataDisk.State()
	report.Version, report.Ephemeral, report.FreeBytes, report.Share = n.config.Version, n.config.Ephemeral > 0, free, view.Part(view.Position())
	if problem := cmp.Or(diskProblem, n.config.Keys.Problem()); problem != nil {
		report.Problem = problem.Error()
	}
	longest := originapi.SlowRead
	for _, wait := range stats.Waiting {
		if wait.For > longest {
			longest, report.Awaited = wait.For, wait.Asked
		}
	}
	report.VMs = n.disks.Activity()
	report.Stock = n.stock.observe(stats.Cache.Pieces > 0, n.calm.Busy())
	report.Busy = n.guestsBusy.Load()
	report.Images, report.Warmed = n.warmth(), n.outcomes()
	report.Awaiting = n.disks.Awaiting()
	report.Detached = n.disks.Detached().List() // read last: a VM enters it before it leaves the others
	return report
}

// warmth says how far the host has got with each image, whatever set it going.
func (n *Node) warmth() map[string]originapi.WarmState {
	states := map[string]originapi.WarmState{}
	for name, whole := range n.placer.Settled() {
		states[name] = originapi.WarmDone
		if !whole {
			states[name] = originapi.WarmFailed
		}
	}
	mark := func(state originapi.WarmState, names []string) {
		for _, name := range names {
			states[name] = state
		}
	}
	mark(originapi.WarmPending, n.placer.Pending())
	mark(originapi.WarmDone, n.placer.Held())
	mark(originapi.WarmPending, slices.Concat(n.warmer.names(), n.orders.pending()))
	return states
}
