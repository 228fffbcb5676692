package cli

import (
	"cmp"
	"io"

	"github.com/alecthomas/kong"

	"swarmboot/internal/job"
	"swarmboot/internal/node/nodeapi"
)

type detachCommand struct {
	VM string `arg:"" name:"vm" help:"The VM's name."`
	dataFlag
	// Force frees a disk whose guest hangs, or cannot be seen from the node. It is off because a running guest then loses its disk.
	// Give it once you know that the guest has ended, or may be cut off. See journal/unsure-clients.md.
	Force   bool `help:"Detach even if a process is using the disk, or may be."`
	Keep    bool `xor:"fate" help:"Keep the disk, and print a read-only URI from which to copy it."`
	Discard bool `xor:"fate" help:"Delete the disk even if it was kept."`
	ttlFlag
}

func (c *detachCommand) request(line *kong.Context) (request nodeapi.Detach, err error) {
	request = nodeapi.Detach{VM: c.VM, Force: c.Force, Keep: c.Keep, Discard: c.Discard}
	request.Lifetime, err = c.lifetime(line)
	return request, cmp.Or(err, request.Check())
}

func (c *detachCommand) Run(e *env, line *kong.Context) error {
	request, err := c.request(line)
	if err != nil {
		return err
	}
	result, err := c.node().Detach(e.ctx, request)
	if err != nil {
		return err
	}
	job.LogTrouble(e.log, c.VM, result.Disk)
	removeFiles(e.ctx, e, result.Disk)
	if !result.Existed {
		e.log.Info("there is no such VM, so nothing was detached", "vm", c.VM)
	} else if result.Kept != nil && !c.Keep {
		e.log.Info("the disk was kept, so it stays until detach --discard", "vm", c.VM)
	}
	return e.print(result, func(w io.Writer) {
		if c.Keep {
			printForms(w, *result.Kept, "", "uri")
		}
	})
}
