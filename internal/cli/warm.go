package cli

import (
	"fmt"
	"io"

	"swarmboot/internal/control"
)

type warmCommand struct {
	Image string `arg:"" help:"NAME or NAME@DIGEST."`
	dataFlag
	Wait bool `help:"Return only when this host holds it."`
}

func (c *warmCommand) Run(e *env) error {
	result, err := c.node().Warm(e.ctx, control.Warm{Image: c.Image, Wait: c.Wait})
	if err != nil {
		return err
	}
	return e.print(result, func(w io.Writer) {
		switch {
		case !result.Profiled:
			fmt.Fprintf(w, "%s has no profile yet, so there is nothing to warm: boot it or its parent once\n", result.Image)
		case result.Done:
			fmt.Fprintf(w, "%s is warm\n", result.Image)
		default:
			fmt.Fprintf(w, "warming %s\n", result.Image)
		}
	})
}
