package cli

import (
	"fmt"
	"io"

	"swarmboot/internal/farm"
	"swarmboot/internal/watch"
)

type farmCommand struct {
	Farm farmFlags `embed:""`
	VM   string    `name:"vm" placeholder:"NAME" help:"Say where this VM's waiting went, instead."`
}

func (c *farmCommand) Run(e *env) error {
	client, err := c.Farm.connect("")
	if err != nil {
		return err
	}
	defer client.Close()
	views, silent := farm.Watch[watch.View](e.ctx, client, farm.WatchQuery{VM: c.VM})
	if len(views) == 0 {
		return silent
	} else if silent != nil {
		e.log.Warn("not every origin answered", "err", silent)
	}
	seen := watch.Merge(client.Origins(), views)
	if c.VM == "" {
		return e.print(seen, seen.WriteText)
	}
	if len(seen.Named) == 0 {
		return fmt.Errorf("no host has reported a VM named %q", c.VM)
	}
	return e.print(seen.Named, func(w io.Writer) {
		for _, vm := range seen.Named {
			vm.WriteText(w)
		}
	})
}
