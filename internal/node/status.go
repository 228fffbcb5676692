package node

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/node/life"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/prefetch"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/swarm/sched"
)

// Status describes the node.
func (n *Node) Status(ctx context.Context) (nodeapi.Status, error) {
	stats := n.swarm.Stats()
	view := n.swarm.View()
	status := nodeapi.Status{
		Version: n.config.Version, Addr: n.self.Addr, Site: n.self.Site, Rack: n.self.Rack, Started: n.started, Drain: n.drainState(n.guests()),
		FromPeers: stats.FromPeers, FromOrigins: stats.FromOrigins, FromOtherRacks: stats.FromOtherRacks, Sent: stats.Sent,
		Links: stats.Links, Cache: stats.Cache, Decoded: n.decoded.Stats(), Warming: n.warmer.names(), Origins: n.origins.CheckedIn(), Reads: n.reads.Reads(),
		Placing: n.placer.Unfinished(), GuestBytes: n.dir.GuestBytes(), Mbit: n.gauge.Mbit(), Share: view.Part(view.Position()),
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
	status.VMs, err = n.Disks(ctx)
	return status, err
}

// Disks lists the VMs' disks by name.
func (n *Node) Disks(context.Context) ([]nodeapi.Disk, error) {
	disks := []nodeapi.Disk{}
	for _, v := range n.allVMs() {
		disks = append(disks, n.describe(v))
	}
	return disks, nil
}

// Disk describes one VM's disk, or returns nil.
func (n *Node) Disk(_ context.Context, name string) (*nodeapi.Disk, error) {
	v := n.vmNamed(name)
	if v == nil {
		return nil, nil
	}
	return new(n.describe(v)), nil
}

// report is what the origins hear.
func (n *Node) report() originapi.Report {
	stats := n.swarm.Stats()
	hostname, _ := os.Hostname() // only a label
	report := originapi.Report{
		Hostname: hostname, Key: n.config.Keys.Trust(), Drain: n.drainState(n.guests()), Mbit: n.gauge.Mbit(),
		Started: n.started, FromPeers: stats.FromPeers, FromOrigins: stats.FromOrigins, Sent: stats.Sent,
		Reads: n.reads.Reads(), Suspects: stats.Suspects, FailedWrites: n.reads.FailedWrites(), Pause: n.pauses.Last(),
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
	for _, v := range n.allVMs() {
		report.VMs = append(report.VMs, v.activity())
	}
	report.Stock = n.stock.observe(stats.Cache.Pieces > 0, n.calm.Busy())
	report.Busy = n.guestsBusy.Load()
	report.Images, report.Warmed = n.warmth(), n.orders.outcomes(n.placer, n.placer.Progress()+n.hotFetched.Load()/prefetch.Batch)
	report.Detached = n.detached.list() // read last: a VM enters it before it leaves the others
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

func (n *Node) allVMs() []*vm {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.SortedFunc(maps.Values(n.vms), func(a, b *vm) int { return strings.Compare(a.record.Name, b.record.Name) })
}

func (n *Node) describe(v *vm) nodeapi.Disk {
	r := v.record
	disk := nodeapi.Disk{
		ID: r.ID, TTLSeconds: r.TTL.Seconds(), DefaultTTL: r.TTL != 0 && r.TTLFrom == life.Default, Expires: v.expiry(), InDoubt: r.Job == nil && v.clients.InDoubt(),
		VM: r.Name, User: r.User, Image: r.Image, Tag: r.Tag, Unsure: r.Unsure, Digest: r.Digest, Size: r.Size, ReadOnly: r.ReadOnly || r.Kept, Kept: r.Kept,
		Attached: r.Attached, Renewed: r.Renewed, OverlayLimit: r.OverlayLimit, Activity: v.activity(), Processes: v.clients.List(),
	}
	for _, d := range r.Disks {
		disk.Disks = append(disk.Disks, nodeapi.NamedDisk{Name: d.Name, Image: d.Image, Tag: d.Tag, Unsure: d.Unsure, Digest: d.Digest, Size: d.Size})
	}
	disk.Trouble = v.trouble(disk.Activity)
	if r.Job != nil {
		disk.Job = r.Job.Process.PID
	}
	for _, client := range disk.Processes {
		disk.Clients += max(client.Connections, 1)
	}
	if v.refused != nil && !v.detaching() {
		disk.Refused = v.refused.Error()
		return disk
	}
	disk.Socket, disk.VhostUser = n.socket(r, 0), n.vhostUserSocket(r, 0)
	disk.URI = nbd.URI(r.Name, disk.Socket)
	for i := range disk.Disks {
		d := &disk.Disks[i]
		d.Socket, d.VhostUser = n.socket(r, 1+i), n.vhostUserSocket(r, 1+i)
		d.URI = nbd.URI(d.Name, d.Socket)
	}
	if v.disk != nil {
		disk.Written, disk.Revision, disk.OverlayBytes = v.disk.Written(), v.disk.Revision(), v.disk.Usage()
	}
	return disk
}

func (v *vm) activity() originapi.VM {
	r := v.record
	out := originapi.VM{Name: r.Name, Image: r.Image, Digest: r.Digest, Attached: r.Attached, Resumed: r.Resumed, Kept: r.Kept, Tag: r.Tag,
		Refused: v.refused != nil && !v.detaching()}
	for _, d := range r.Disks {
		out.Disks = append(out.Disks, originapi.NamedDisk{Name: d.Name, Image: d.Image, Tag: d.Tag})
	}
	if v.boot != nil {
		v.boot.Fill(&out)
	}
	return out
}

// trouble lists how the host has failed the VM's guest. It is never nil, so that JSON shows a list.
func (v *vm) trouble(activity originapi.VM) []nodeapi.Trouble {
	all := []nodeapi.Trouble{}
	switch {
	case v.detaching():
		return all
	case v.refused != nil:
		return append(all, nodeapi.Trouble{Kind: nodeapi.Refused, Message: fmt.Sprintf("the disk is not served: %v", v.refused)})
	case v.taken:
		all = append(all, nodeapi.Trouble{Kind: nodeapi.Lost, Message: "the disk was taken from the job's guest, and kept"})
	}
	return append(all, v.boot.Trouble(activity)...)
}
