package cli

import (
	"fmt"

	"swarmboot/internal/image/publish"
	"swarmboot/internal/node/commit"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/upload"
)

type commitCommand struct {
	VM   string `arg:"" name:"vm" help:"A VM that is stopped, or whose disk was kept."`
	Disk string `env:"-" config:"table" placeholder:"NAME" help:"Publish the disk of this name, and not the VM's first."`
	dataFlag
	releaseFlags
}

func (c *commitCommand) Run(e *env) error {
	if err := reserveOutput(); err != nil {
		return fmt.Errorf("nothing is committed, since the result could not be printed: %w", err)
	}
	patch, release, err := commit.Open(e.ctx, c.node(), c.VM, c.Disk)
	if err != nil {
		return err
	}
	defer release()
	return c.publish(e, publish.Config{Patch: patch}, upload.Options{Audience: originapi.Nobody})
}
