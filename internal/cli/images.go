package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"swarmboot/internal/origin/originapi"
)

type imagesCommand struct {
	Farm farmFlags `embed:""`
}

func (c *imagesCommand) Run(e *env) error {
	return showOverview(e, c.Farm, func(all originapi.Overview) error {
		return e.print(all.Images, func(w io.Writer) {
			table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "NAME\tDIGEST\tSIZE\tPUBLISHED\tORIGINS\tHOSTS\tTAGS")
			for _, l := range all.Images {
				fmt.Fprintf(table, "%s\t%.12s\t%s\t%s\t%d/%d\t%d\t%s\n", l.Name, l.Digest, humanize.Bytes(uint64(l.Size)),
					l.Published.Local().Format(time.DateTime), len(l.Origins), all.Origins, len(l.Hosts), cmp.Or(strings.Join(l.Tags, ","), "-"))
			}
			table.Flush()
		})
	})
}

// showOverview shows what the origins that answer know, and fails if any does not.
func showOverview(e *env, flags farmFlags, show func(originapi.Overview) error) error {
	client, err := flags.connect("")
	if err != nil {
		return err
	}
	defer client.Close()
	all, silent := client.List(e.ctx)
	if all.Answered == 0 {
		return silent
	}
	if err = show(all); silent != nil {
		return fmt.Errorf("the list may be incomplete: %w", silent)
	}
	return err
}
