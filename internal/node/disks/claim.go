package disks

import (
	"context"
	"maps"
	"slices"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
)

// withVM runs change while holding the claim on a VM's name, after all earlier commands for that VM.
// It first brings the VM up to date: it saves an unsaved record, retries a refused disk, and ends a vanished job's tenancy.
// current is nil if there is then no such VM.
func withVM[T any](ctx context.Context, t *Table, name string, change func(ctx context.Context, current *vm) (T, error)) (none T, err error) {
	if err := records.CheckName(name); err != nil {
		return none, nodeapi.BadRequest.Errorf("%w", err)
	}
	ctx, end, err := t.tasks.Begin(ctx)
	if err != nil {
		return none, err
	}
	defer end()
	t.mu.Lock()
	mine, earlier := make(chan struct{}), slices.Clone(t.busy[name])
	t.busy[name] = append(t.busy[name], mine)
	t.mu.Unlock()
	defer func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.busy[name] = slices.DeleteFunc(t.busy[name], func(claim chan struct{}) bool { return claim == mine })
		if len(t.busy[name]) == 0 {
			delete(t.busy, name)
		}
		close(mine)
	}()
	if !awaitClaims(ctx, earlier) {
		return none, context.Cause(ctx)
	}
	current, err := t.followJob(t.mend(t.saveAgain(t.vmNamed(name))))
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

// AwaitCommands waits for the commands under way, and names the VMs of those that outlast ctx.
func (t *Table) AwaitCommands(ctx context.Context) (unfinished []string) {
	earlier := map[string][]chan struct{}{}
	t.mu.Lock()
	for name, claims := range t.busy {
		earlier[name] = slices.Clone(claims)
	}
	t.mu.Unlock()
	awaitClaims(ctx, slices.Concat(slices.Collect(maps.Values(earlier))...))
	t.mu.Lock()
	defer t.mu.Unlock()
	for name, claims := range t.busy {
		if slices.Contains(earlier[name], claims[0]) {
			unfinished = append(unfinished, name)
		}
	}
	return unfinished
}
