package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
)

type forgetCommand struct {
	Addr        string    `arg:"" optional:"" name:"host:port" help:"The host, origin or witness that is gone for good. A host's ID will also do."`
	Force       bool      `help:"Forget a host although it has VMs, whose images gc may then free. Or forget a member although the rest are no majority: your word that all who do not answer are off."`
	LostHistory bool      `env:"-" help:"Accept that the farm has lost changes, as after every member was restored from a backup, so that it takes tags and changes again."`
	Farm        farmFlags `embed:""`
}

func (c *forgetCommand) Run(e *env) error {
	if c.LostHistory == (c.Addr != "") {
		return wrongValue{errors.New("give either an address or --lost-history")}
	} else if err := originapi.CheckAddress(c.Addr); err != nil && !catalog.IsID(c.Addr) && !c.LostHistory {
		return wrongValue{err}
	}
	// A config file may still list the origin that is being forgotten.
	c.Farm.Origins = slices.DeleteFunc(c.Farm.Origins, func(origin string) bool { return origin == c.Addr })
	client, err := c.Farm.connect(keys.Publisher)
	if err != nil {
		return err
	}
	defer client.Close()
	if c.LostHistory {
		if err := client.Pardon(e.ctx); err != nil {
			return err
		}
		return e.printChange(struct{}{}, func(w io.Writer) {
			fmt.Fprintln(w, "the farm goes on from the history that it has: check every tag with `swarmboot tags`, and publish any lost image again")
		})
	}
	was, err := client.Forget(e.ctx, c.Addr, c.Force)
	if err != nil {
		return err
	}
	return e.printChange(was, func(w io.Writer) {
		switch {
		case was.Origin:
			fmt.Fprintf(w, "forgot %s: the farm no longer waits for it\n", c.Addr)
		case was.Host:
			fmt.Fprintf(w, "forgot host %s: gc no longer spares any image for it\n", c.Addr)
		default:
			fmt.Fprintf(w, "no origin knows %s\n", c.Addr)
		}
	})
}
