package cli

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/originapi"
)

type vmsCommand struct {
	dataFlag
	All   bool      `help:"List the whole farm's disks, as the origins last heard of them."`
	Image string    `placeholder:"NAME" help:"List only the disks that stand on this image, or were attached by this tag."`
	Farm  farmFlags `embed:""`
}

func (c *vmsCommand) Validate() error {
	if c.Image == "" {
		return nil
	}
	return store.CheckName(c.Image)
}

func (c *vmsCommand) Run(e *env) error {
	if c.All {
		seen, err := c.Farm.watch(e, originapi.WatchQuery{Disks: true, Image: c.Image})
		if err != nil {
			return err
		}
		return e.print(seen.Disks, seen.Disks.WriteText)
	}
	disks, err := c.node().Disks(e.ctx)
	if err != nil {
		return err
	}
	disks = slices.DeleteFunc(disks, func(d nodeapi.Disk) bool { return !d.Activity.Matches(c.Image) })
	return e.print(disks, func(w io.Writer) {
		table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
		defer table.Flush()
		fmt.Fprintln(table, "VM\tIMAGE\tAGE\tCLIENTS\tOVERLAY\tEXPIRES\tSTATE")
		for _, disk := range disks {
			state := disk.Activity.State()
			if disk.InDoubt {
				state += ", in doubt"
			}
			if disk.Refused != "" {
				state += ": " + disk.Refused
			}
			separator := ": "
			for _, trouble := range disk.Trouble {
				if trouble.Kind == nodeapi.Dropped || trouble.Kind == nodeapi.Stall { // the state shows the others
					state, separator = state+separator+trouble.Message, "; "
				}
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\t%s\t%s\n", disk.VM, disk.Activity.Images(), disk.Activity.Age(), disk.Clients, binarySize(disk.OverlayBytes), expires(disk), state)
		}
	})
}

func expires(disk nodeapi.Disk) string {
	switch {
	case disk.Job != 0:
		return fmt.Sprint("with process ", disk.Job)
	case !disk.Expires.IsZero():
		return "in " + max(time.Until(disk.Expires), 0).Round(time.Second).String()
	case disk.DefaultTTL && !disk.Kept:
		return "once kept"
	case disk.TTLSeconds > 0:
		return "after use"
	default:
		return "never"
	}
}
