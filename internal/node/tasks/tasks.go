// Package tasks tracks a node's commands and background work, so that the node can end them all before it closes what they use.
package tasks

import (
	"context"
	"sync"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/retry"
)

var errStopping = retry.Later(nodeapi.NodeDown.Errorf("the node is stopping"))

// Group is a set of tasks, each of which must end soon after the group's context does.
type Group struct {
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	mu      sync.Mutex // orders Begin and Stop, so that no command begins once Stop waits
}

// NewGroup returns a group with no tasks.
func NewGroup() *Group {
	ctx, cancel := context.WithCancel(context.Background())
	return &Group{ctx: ctx, cancel: cancel}
}

// Context ends when Stop is called.
func (g *Group) Context() context.Context { return g.ctx }

// Go runs background work. The caller must itself be a task, or come before Stop.
func (g *Group) Go(work func()) { g.running.Go(work) }

// Begin counts the caller as a task until it calls end, and returns a context that also ends with the group's.
// After Stop it fails, with an error that tells a client to try again.
func (g *Group) Begin(ctx context.Context) (_ context.Context, end func(), _ error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.ctx.Err() != nil {
		return nil, nil, errStopping
	}
	g.running.Add(1)
	ctx, cancel := context.WithCancelCause(ctx)
	unlink := context.AfterFunc(g.ctx, func() { cancel(errStopping) })
	return ctx, func() {
		unlink()
		cancel(nil)
		g.running.Done()
	}, nil
}

// Stop ends the group's context, and waits for its tasks.
func (g *Group) Stop() {
	g.mu.Lock()
	g.cancel()
	g.mu.Unlock()
	g.running.Wait()
}
