package cli

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"swarmboot/internal/farm"
)

type imagesCommand struct {
	Farm farmFlags `embed:""`
}

func (c *imagesCommand) Run(e *env) error {
	client, err := c.Farm.connect("")
	if err != nil {
		return err
	}
	defer client.Close()
	notes, silent := client.Notes(e.ctx, farm.Introduction{})
	if len(notes) == 0 {
		return silent
	}
	listings := farm.List(notes)
	err = e.print(listings, func(w io.Writer) {
		table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "NAME\tDIGEST\tSIZE\tPUBLISHED\tORIGINS\tHOSTS")
		for _, l := range listings {
			fmt.Fprintf(table, "%s\t%.12s\t%s\t%s\t%d/%d\t%d\n", l.Name, l.Digest, humanize.Bytes(uint64(l.Size)),
				l.Published.Local().Format(time.DateTime), len(l.Origins), len(c.Farm.Origins), len(l.Hosts))
		}
		table.Flush()
	})
	if err == nil && silent != nil {
		err = fmt.Errorf("the list may be incomplete: %w", silent)
	}
	return err
}
