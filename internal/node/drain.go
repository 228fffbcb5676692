package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/swarm/grid"
)

// echoTime is how long a drain waits for the origins to hear of it. Reports leave once a second.
const echoTime = 3 * time.Second

// drainSwitch says whether the operator has drained the host.
type drainSwitch struct {
	changing sync.Mutex
	on       atomic.Bool
	unsaved  atomic.Bool // the last write of the file failed
}

// Drain stops or allows new disks, durably if the host's disk works, and gives the origins a moment to hear of it.
func (n *Node) Drain(ctx context.Context, d nodeapi.Drain) (out nodeapi.Drained, err error) {
	if !nodeapi.CallerOf(ctx).Operator() {
		return out, nodeapi.Forbidden.Errorf("only root and the node's user may drain the host, or put it back")
	}
	ctx, end, err := n.begin(ctx)
	if err != nil {
		return out, err
	}
	defer end()
	if err := n.switchDrain(!d.Undo); err != nil {
		if d.Undo {
			return out, err
		}
		out.Unsaved = err.Error()
	}
	n.mu.Lock()
	commands := slices.Concat(slices.Collect(maps.Values(n.busy))...)
	n.mu.Unlock()
	for _, done := range commands { // an attach that came just before may yet make a disk
		select {
		case <-done:
		case <-ctx.Done():
			return out, context.Cause(ctx)
		}
	}
	for deadline := time.Now().Add(echoTime); ; {
		out.VMs = n.guests()
		out.State = n.drainState(out.VMs)
		out.Heard = n.origins.Heard(out.State)
		if out.Heard || time.Now().After(deadline) || !retry.Sleep(ctx, 20*time.Millisecond) {
			return out, nil
		}
	}
}

// switchDrain drains the host even if that cannot be saved, since a failed disk is the best reason to.
func (n *Node) switchDrain(on bool) error {
	n.drain.changing.Lock()
	defer n.drain.changing.Unlock()
	if n.drain.on.Load() == on && !n.drain.unsaved.Load() {
		return nil
	}
	err := n.writeDrain(on)
	if (err == nil || on) && n.drain.on.Swap(on) != on {
		n.followShare()
		n.log.Info("the host's drain has changed", "drained", on)
	}
	return err
}

// saveDrain tries again to save a drain.
func (n *Node) saveDrain() {
	if !n.drain.unsaved.Load() || !n.drain.changing.TryLock() {
		return
	}
	n.tasks.Go(func() { // the disk may hang
		defer n.drain.changing.Unlock()
		_ = n.writeDrain(n.drain.on.Load()) // the next sweep tries again
	})
}

// writeDrain needs n.drain.changing.
func (n *Node) writeDrain(on bool) error {
	err := n.reserve.Do(func() error { return records.SetDrained(n.vmFiles, n.path(), on) })
	n.drain.unsaved.Store(err != nil)
	return err
}

// guests names the VMs whose disks are not kept. One whose record cannot be read counts only while a process may be waiting for it.
func (n *Node) guests() []string {
	names := []string{}
	for _, v := range n.allVMs() {
		if !v.record.Kept && (!v.unread || len(v.clients.List()) > 0) {
			names = append(names, v.record.Name)
		}
	}
	return names
}

func (n *Node) drainState(guests []string) grid.Drain {
	switch {
	case !n.drain.on.Load():
		return ""
	case len(guests) > 0:
		return grid.Draining
	default:
		return grid.Drained
	}
}
