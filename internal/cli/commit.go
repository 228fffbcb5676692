package cli

import (
	"fmt"

	"swarmboot/internal/image/publish"
	"swarmboot/internal/node/commit"
	"swarmboot/internal/node/nodeapi"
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
	return c.commit(e, "", func(trouble []nodeapi.Trouble) error {
		if err := nodeapi.CheckWhole(trouble); err != nil {
			e.log.Warn("committing a disk that has been in trouble", "vm", c.VM, "why", err)
		}
		return nil
	})
}

// commit publishes the VM's disk, which must have that ID if there is one.
func (c *commitCommand) commit(e *env, id string, judge func([]nodeapi.Trouble) error) error {
	if err := reserveOutput(); err != nil {
		return fmt.Errorf("nothing is committed, since %w: %w", errUnprinted, err)
	}
	patch, release, err := commit.Open(e.ctx, c.node(), nodeapi.Compare{VM: c.VM, ID: id, Disk: c.Disk}, judge)
	if err != nil {
		return err
	}
	defer release()
	return c.publish(e, publish.Config{Patch: patch}, upload.Options{Audience: originapi.Nobody})
}
