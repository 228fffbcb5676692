package cli

import (
	"errors"
	"fmt"

	"github.com/alecthomas/kong"

	"swarmboot/internal/cli/config"
	"swarmboot/internal/image/publish"
	"swarmboot/internal/node/commit"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/upload"
)

type commitCommand struct {
	VM   string `arg:"" name:"vm" help:"A VM that is stopped, or whose disk was kept."`
	Disk string `env:"-" config:"table" placeholder:"NAME" help:"Publish the disk of this name, and not the VM's first."`
	// AllowIncomplete saves what is left of a disk that has let its guest down. It is off because the image may then lack writes that
	// the guest made. Turn it on once you have checked that disk, or to examine it elsewhere. See journal/incomplete-disks.md.
	AllowIncomplete bool `env:"-" config:"table" help:"Publish the disk although it has lost writes or failed its guest, or may have."`
	dataFlag
	releaseFlags
}

// Validate is called by the parser. Jobs commit with this command's settings, so no setting may overrule the check for all of them.
func (c *commitCommand) Validate(line *kong.Context) error {
	if c.AllowIncomplete && !config.Typed(line, "allow-incomplete") {
		return errors.New("--allow-incomplete is your word on one disk, so give it on the command line, and not in the config file")
	}
	return c.releaseFlags.Validate(line)
}

func (c *commitCommand) Run(e *env) error { return c.commit(e, "") }

// commit publishes the VM's disk, which must have that ID if there is one.
func (c *commitCommand) commit(e *env, id string) error {
	if err := reserveOutput(); err != nil {
		return fmt.Errorf("nothing is committed, since %w: %w", errUnprinted, err)
	}
	patch, release, err := commit.Open(e.ctx, c.node(), nodeapi.Compare{VM: c.VM, ID: id, Disk: c.Disk, AllowIncomplete: c.AllowIncomplete}, e.log)
	if err != nil {
		return err
	}
	defer release()
	return c.publish(e, publish.Config{Patch: patch}, upload.Options{Audience: originapi.Nobody, Commit: true})
}
