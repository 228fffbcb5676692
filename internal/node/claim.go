package node

import (
	"context"
	"slices"
	"time"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
)

// withVM runs change alone among the commands for one VM, in the order of their coming; those for other VMs run beside it.
// current is nil if there is no such VM. If it has a job, that was alive a moment ago, and if it is refused, it has just been tried again.
func withVM[T any](ctx context.Context, n *Node, name string, change func(ctx context.Context, current *vm) (T, error)) (none T, err error) {
	if err := records.CheckName(name); err != nil {
		return none, nodeapi.BadRequest.Errorf("%w", err)
	}
	ctx, end, err := n.tasks.Begin(ctx)
	if err != nil {
		return none, err
	}
	defer end()
	n.mu.Lock()
	mine, earlier := make(chan struct{}), slices.Clone(n.busy[name])
	n.busy[name] = append(n.busy[name], mine)
	n.mu.Unlock()
	defer func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.busy[name] = slices.DeleteFunc(n.busy[name], func(claim chan struct{}) bool { return claim == mine })
		if len(n.busy[name]) == 0 {
			delete(n.busy, name)
		}
		close(mine)
	}()
	if !awaitClaims(ctx, earlier) {
		return none, context.Cause(ctx)
	}
	current, err := n.followJob(n.mend(n.saveAgain(n.vmNamed(name))))
	if err != nil {
		return none, err
	}
	return change(ctx, current)
}

// awaitClaims reports whether some claims were all released before ctx ended.
func awaitClaims(ctx context.Context, claims []chan struct{}) bool {
	for _, released := range claims {
		select {
		case <-released:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// vmNamed returns a VM's latest state, or nil.
func (n *Node) vmNamed(name string) *vm {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.vms[name]
}

// setVM publishes a VM's new state; nil forgets it.
func (n *Node) setVM(name string, v *vm) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if v == nil {
		delete(n.vms, name)
	} else {
		n.vms[name] = v
	}
	n.vmsChanged = time.Now()
	n.countVMs()
}

// countVMs needs n.mu, unless the node is still starting.
func (n *Node) countVMs() {
	if n.config.OnVMs != nil {
		n.config.OnVMs(len(n.vms))
	}
}
