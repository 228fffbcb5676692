package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/longlock"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/swarm/grid"
)

const (
	// echoTime is how long a drain waits for the origins to hear of it.
	echoTime = 3 * time.Second
	// drainTimeout is how long a drain waits for the host's disk, and for commands that may be stuck on it.
	drainTimeout = 5 * time.Second
	drainPoll    = 20 * time.Millisecond
)

var (
	errDrainUnwritten = errors.New("the host's disk does not answer")
	errDrainedAgain   = errors.New("the host was drained again meanwhile")
)

// drainSwitch says whether the operator has drained the host. A drain takes effect before it is saved, so that it works on a failed disk.
// An undo takes effect only once it is saved, so that a restart cannot drain a host that is back in service.
type drainSwitch struct {
	writing longlock.Mutex // held through a write, which may hang
	on      atomic.Bool

	mu      sync.Mutex    // guards the rest, and changes of on
	drains  int           // commands so far
	unsaved error         // why the drain may not be saved; nil if it is
	waking  chan struct{} // closed when it goes on; nil unless somebody waits for that
}

// begun returns a channel that is closed once the host is drained.
func (d *drainSwitch) begun() <-chan struct{} {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.waking == nil {
		d.waking = make(chan struct{})
	}
	defer d.wake()
	return d.waking
}

// wake needs mu.
func (d *drainSwitch) wake() {
	if d.on.Load() && d.waking != nil {
		close(d.waking)
		d.waking = nil
	}
}

func (d *drainSwitch) lockWriting(ctx context.Context) error {
	for !d.writing.TryLock() {
		if !retry.Sleep(ctx, drainPoll) {
			return context.Cause(ctx)
		}
	}
	return nil
}

func (d *drainSwitch) whyUnsaved() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.unsaved
}

// Drain stops or allows new disks, durably if the host's disk works, and gives the origins a moment to hear of it.
func (n *Node) Drain(ctx context.Context, d nodeapi.Drain) (out nodeapi.Drained, err error) {
	if !nodeapi.CallerOf(ctx).Operator() {
		return out, nodeapi.Forbidden.Errorf("only root and the node's user may drain the host, or put it back")
	}
	if d.Undo && d.Leave || d.Look && (d.Undo || d.Leave) {
		return out, nodeapi.BadRequest.Errorf("give at most one of undo, leave and look")
	}
	ctx, end, err := n.tasks.Begin(ctx)
	if err != nil {
		return out, err
	}
	defer end()
	limited, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	var unfinished []string
	if d.Undo {
		if err := n.undoDrain(ctx); err != nil {
			return out, err
		}
	} else if !d.Look {
		if err := n.beginDrain(limited); err != nil {
			out.Unsaved = err.Error()
		}
		unfinished = n.disks.AwaitCommands(limited) // an attach that came just before may yet make a disk
	}
	if d.Leave && len(unfinished)+len(n.disks.Guests()) == 0 {
		return n.leave(ctx)
	}
	for deadline := time.Now().Add(echoTime); ; {
		guests := n.disks.Guests()
		out.VMs = append([]string{}, slices.Compact(slices.Sorted(slices.Values(slices.Concat(guests, unfinished))))...)
		out.State = n.drainState(out.VMs)
		out.Heard = n.origins.Heard(n.drainState(guests))
		if out.Heard || d.Look || time.Now().After(deadline) || !retry.Sleep(ctx, drainPoll) {
			return out, context.Cause(ctx)
		}
	}
}

// beginDrain drains the host at once, and then saves that until ctx ends. An error means only that the drain is not saved.
func (n *Node) beginDrain(ctx context.Context) error {
	n.drain.mu.Lock()
	n.drain.drains++
	if n.setDrain(true) || n.drain.unsaved != nil {
		n.drain.unsaved = errDrainUnwritten
	}
	n.drain.mu.Unlock()
	for {
		n.saveDrain()
		retry.Sleep(ctx, drainPoll)
		if why := n.drain.whyUnsaved(); !errors.Is(why, errDrainUnwritten) || ctx.Err() != nil {
			return why
		}
	}
}

// undoDrain puts the host back into service, unless another drain comes while it waits for the disk.
func (n *Node) undoDrain(ctx context.Context) error {
	n.drain.mu.Lock()
	drains := n.drain.drains
	n.drain.mu.Unlock()
	if err := n.drain.lockWriting(ctx); err != nil {
		return err
	}
	defer n.drain.writing.Unlock()
	n.drain.mu.Lock()
	if n.drain.drains != drains { // a later drain stands, so the file must not be written at all
		n.drain.mu.Unlock()
		return errDrainedAgain
	}
	on := n.drain.on.Load()
	if on {
		n.drain.unsaved = errDrainUnwritten
	}
	n.drain.mu.Unlock()
	if !on {
		return nil
	}
	if err := n.writeDrain(false); err != nil {
		return retry.Later(err)
	}
	n.drain.mu.Lock()
	defer n.drain.mu.Unlock()
	if n.drain.drains != drains {
		return errDrainedAgain
	}
	n.drain.unsaved = nil
	n.resolver.identity.Rejoin()
	n.setDrain(false)
	return nil
}

// setDrain needs n.drain.mu.
func (n *Node) setDrain(on bool) (changed bool) {
	changed = n.drain.on.Swap(on) != on
	if changed {
		n.drain.wake()
		n.followShare()
		n.origins.ReportNow()
		n.log.Info("the host's drain has changed", "drained", on)
	}
	return changed
}

// saveDrain begins to save a drain that is unsaved, unless a write is under way. Each sweep calls it.
func (n *Node) saveDrain() {
	if !n.drain.writing.TryLock() {
		return
	}
	if n.drain.whyUnsaved() == nil {
		n.drain.writing.Unlock()
		return
	}
	n.tasks.Go(func() {
		defer n.drain.writing.Unlock()
		err := n.writeDrain(true)
		n.drain.mu.Lock()
		defer n.drain.mu.Unlock()
		n.drain.unsaved = err
	})
}

// writeDrain needs n.drain.writing.
func (n *Node) writeDrain(on bool) error {
	return n.dir.Reserve.Do(func() error { return records.SetDrained(n.dir.Files, n.path(), on) })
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
