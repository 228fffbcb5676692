package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/swarm/grid"
)

type drainCommand struct {
	dataFlag
	Host  *string   `arg:"" optional:"" help:"Another host's address, name or ID. That needs --origins and a publisher's key."`
	Wait  bool      `xor:"way" help:"Return only once every disk has been detached or kept."`
	Leave bool      `xor:"leave" env:"-" config:"table" help:"Wait likewise, and then take the host out of the farm, so that gc spares nothing for it."`
	Undo  bool      `xor:"way,leave" help:"Put the host back into service."`
	Farm  farmFlags `embed:""`
}

// A drainer gives a command to the host, directly or through an origin.
type drainer func(context.Context, nodeapi.Drain) (nodeapi.Drained, error)

func (c *drainCommand) Validate() error {
	if c.Host != nil && *c.Host == "" { // as from a script's unset variable, which must not drain this host instead
		return errors.New("the host's name is empty")
	}
	return nil
}

func (c *drainCommand) Run(e *env) error {
	drain := drainer(c.node().Drain)
	if c.Host != nil {
		client, err := c.Farm.connect(keys.Publisher)
		if err != nil {
			return err
		}
		defer client.Close()
		var id string // of the host that first answers, since its address may pass to another during the wait
		drain = func(ctx context.Context, d nodeapi.Drain) (nodeapi.Drained, error) {
			d.ID = id
			result, err := client.Drain(ctx, *c.Host, d)
			id = cmp.Or(id, result.ID)
			return result, err
		}
	}
	result, err := drain(e.ctx, nodeapi.Drain{Undo: c.Undo, Leave: c.Leave})
	if err == nil && !c.done(result) {
		e.log.Info("waiting for VMs to end", "vms", strings.Join(result.VMs, " "))
		result, err = c.await(e.ctx, drain)
	}
	if err != nil {
		return err
	}
	if result.Unsaved != "" {
		return retry.Later(fmt.Errorf("the host takes no new VM, but a restart of its node may undo that, since the drain is not saved yet: %s", result.Unsaved))
	}
	if !result.Heard {
		e.log.Warn("not every origin knows yet; the node tells them as soon as it can")
	}
	return e.print(result, func(w io.Writer) {
		fmt.Fprint(w, "the host is ", cmp.Or(string(result.State), "in service"))
		if result.State == grid.Draining {
			fmt.Fprint(w, ", and still has ", strings.Join(result.VMs, ", "))
		}
		if result.Left {
			fmt.Fprint(w, ", and has left the farm")
		}
		fmt.Fprintln(w)
	})
}

func (c *drainCommand) done(result nodeapi.Drained) bool {
	if c.Leave {
		return result.Left
	}
	return !c.Wait || result.State != grid.Draining
}

// await only looks while there are guests, so that it cannot override someone else's --undo.
func (c *drainCommand) await(ctx context.Context, drain drainer) (nodeapi.Drained, error) {
	for retry.Sleep(ctx, 200*time.Millisecond) {
		switch seen, err := drain(ctx, nodeapi.Drain{Look: true}); {
		case errors.Is(err, nodeapi.NodeDown), retry.Worthwhile(err), seen.State == grid.Draining:
		case err != nil:
			return seen, err
		case seen.State == grid.Drained:
			if result, err := drain(ctx, nodeapi.Drain{Leave: c.Leave}); err != nil || c.done(result) { // an attach may be under way
				return result, err
			}
		default:
			return seen, errors.New("the host was put back into service meanwhile")
		}
	}
	return nodeapi.Drained{}, retry.Later(context.Cause(ctx))
}
