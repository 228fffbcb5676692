package cli

import (
	"fmt"
	"io"

	"swarmboot/internal/control"
)

type detachCommand struct {
	VM string `arg:"" name:"vm" help:"The VM's name."`
	dataFlag
	Force bool `help:"Detach even if a client is connected."`
	Keep  bool `help:"Keep the disk, and print a read-only URI from which to copy it."`
}

func (c *detachCommand) Run(e *env) error {
	result, err := c.node().Detach(e.ctx, control.Detach{VM: c.VM, Force: c.Force, Keep: c.Keep})
	if err != nil {
		return err
	}
	if !result.Existed {
		e.log.Info("there is no such VM, so nothing was detached", "vm", c.VM)
	}
	return e.print(result, func(w io.Writer) {
		if result.Kept != nil {
			fmt.Fprintln(w, result.Kept.URI)
		}
	})
}
