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
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/swarm/grid"
)

type drainCommand struct {
	dataFlag
	Wait bool `xor:"way" help:"Return only once every disk has been detached or kept."`
	Undo bool `xor:"way" help:"Put the host back into service."`
}

func (c *drainCommand) Run(e *env) error {
	result, err := c.node().Drain(e.ctx, nodeapi.Drain{Undo: c.Undo})
	if err == nil && c.Wait && result.State == grid.Draining {
		e.log.Info("waiting for VMs to end", "vms", strings.Join(result.VMs, " "))
		result, err = c.await(e)
	}
	if err != nil {
		return err
	}
	if result.Unsaved != "" {
		e.log.Warn("the drain is not saved yet, so repeat it if the node restarts", "err", result.Unsaved)
	}
	if !result.Heard {
		e.log.Warn("not every origin knows yet; the node tells them as soon as it can")
	}
	return e.print(result, func(w io.Writer) {
		fmt.Fprint(w, "the host is ", cmp.Or(string(result.State), "in service"))
		if result.State == grid.Draining {
			fmt.Fprint(w, ", and still has ", strings.Join(result.VMs, ", "))
		}
		fmt.Fprintln(w)
	})
}

// await only looks, so that it cannot override someone else's --undo.
func (c *drainCommand) await(e *env) (nodeapi.Drained, error) {
	for retry.Sleep(e.ctx, 200*time.Millisecond) {
		switch status, err := c.node().Status(e.ctx); {
		case errors.Is(err, nodeapi.NodeDown), status.Drain == grid.Draining:
		case err != nil:
			return nodeapi.Drained{}, err
		case status.Drain == grid.Drained:
			if result, err := c.node().Drain(e.ctx, nodeapi.Drain{}); err != nil || result.State != grid.Draining { // an attach may be under way
				return result, err
			}
		default:
			return nodeapi.Drained{}, errors.New("the host was put back into service meanwhile")
		}
	}
	return nodeapi.Drained{}, retry.Later(context.Cause(e.ctx))
}
