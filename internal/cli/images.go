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
	Check bool      `config:"table" help:"Exit 0 only if any one origin, or its disk, can safely be replaced."`
	Farm  farmFlags `embed:""`
}

func (c *imagesCommand) Run(e *env) error {
	return showOverview(e, c.Farm, originapi.ListQuery{CatchUp: c.Check}, func(all originapi.Overview) error {
		err := e.print(all.Images, func(w io.Writer) {
			table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "NAME\tDIGEST\tSIZE\tPUBLISHED\tORIGINS\tHOSTS\tTAGS")
			for _, l := range all.Images {
				if l.Removed {
					l.Tags = []string{"(removed)"}
				}
				fmt.Fprintf(table, "%s\t%.12s\t%s\t%s\t%d/%d\t%d\t%s\n", l.Name, l.Digest, humanize.Bytes(uint64(l.Size)),
					l.Published.Local().Format(time.DateTime), len(l.Origins), all.Origins, len(l.Hosts), cmp.Or(strings.Join(l.Tags, ","), "-"))
			}
			table.Flush()
		})
		if unsafe := all.Replaceable(); err == nil && c.Check && unsafe != nil {
			return fmt.Errorf("replace no origin: %w", unsafe)
		}
		return err
	})
}

// showOverview shows what the origins that answer know, and fails if any does not.
func showOverview(e *env, flags farmFlags, query originapi.ListQuery, show func(originapi.Overview) error) error {
	client, err := flags.connect("")
	if err != nil {
		return err
	}
	defer client.Close()
	all, silent := client.Survey(e.ctx, query)
	if all.Answered == 0 {
		return silent
	}
	err = show(all)
	if silent != nil {
		return fmt.Errorf("the list may be incomplete: %w", silent)
	}
	return err
}
