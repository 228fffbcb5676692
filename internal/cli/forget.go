package cli

import (
	"fmt"
	"io"
	"slices"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
)

type forgetCommand struct {
	Addr  string    `arg:"" name:"host:port" help:"The host or origin that is gone for good. A host's ID will also do."`
	Force bool      `help:"Forget a host although it has VMs. gc may then free their images."`
	Farm  farmFlags `embed:""`
}

func (c *forgetCommand) Run(e *env) error {
	if err := originapi.CheckAddress(c.Addr); err != nil && !catalog.IsID(c.Addr) {
		return wrongValue{err}
	}
	// A config file may still list the origin that is being forgotten.
	c.Farm.Origins = slices.DeleteFunc(c.Farm.Origins, func(origin string) bool { return origin == c.Addr })
	client, err := c.Farm.connect(keys.Publisher)
	if err != nil {
		return err
	}
	defer client.Close()
	was, err := client.Forget(e.ctx, c.Addr, c.Force)
	if err != nil {
		return err
	}
	return e.print(was, func(w io.Writer) {
		switch {
		case was.Origin:
			fmt.Fprintf(w, "forgot origin %s: publishing and gc no longer wait for it\n", c.Addr)
		case was.Host:
			fmt.Fprintf(w, "forgot host %s: gc no longer spares any image for it\n", c.Addr)
		default:
			fmt.Fprintf(w, "no origin knows %s\n", c.Addr)
		}
	})
}
