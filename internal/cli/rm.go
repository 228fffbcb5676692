package cli

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize/english"

	"swarmboot/internal/platform/keys"
)

type rmCommand struct {
	Names []string  `arg:"" name:"name" help:"The images to remove. Their names can never be used again."`
	Farm  farmFlags `embed:""`
}

func (c *rmCommand) Run(e *env) error {
	client, err := c.Farm.connect(keys.Publisher)
	if err != nil {
		return err
	}
	defer client.Close()
	removed, err := client.Remove(e.ctx, c.Names)
	if err != nil {
		return err
	}
	return e.printChange(removed, func(w io.Writer) {
		for _, image := range removed {
			fmt.Fprint(w, "removed ", image.Name)
			if len(image.Hosts) > 0 {
				fmt.Fprintf(w, "; its data stays for the VMs on %s", english.Plural(len(image.Hosts), "host", ""))
			}
			fmt.Fprintln(w)
		}
	})
}
