package cli

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"swarmboot/internal/control"
)

type vmsCommand struct{ dataFlag }

func (c *vmsCommand) Run(e *env) error {
	disks, err := c.node().Disks(e.ctx)
	if err != nil {
		return err
	}
	return e.print(disks, func(w io.Writer) {
		table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
		defer table.Flush()
		fmt.Fprintln(table, "VM\tIMAGE\tAGE\tCLIENTS\tOVERLAY\tEXPIRES\tSTATE")
		for _, disk := range disks {
			age := "-"
			if !disk.Attached.IsZero() {
				age = time.Since(disk.Attached).Round(time.Second).String()
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\t%s\t%s\n", disk.VM, disk.Image, age, disk.Clients, binarySize(disk.OverlayBytes), expires(disk), diskState(disk))
		}
	})
}

func expires(disk control.Disk) string {
	switch {
	case disk.Job != 0:
		return fmt.Sprint("with process ", disk.Job)
	case !disk.Expires.IsZero():
		return "in " + max(time.Until(disk.Expires), 0).Round(time.Second).String()
	case disk.TTLSeconds > 0:
		return "after use"
	default:
		return "never"
	}
}

func diskState(disk control.Disk) string {
	switch {
	case disk.Refused != "":
		return "refused: " + disk.Refused
	case disk.Kept:
		return "kept"
	case disk.Activity.Booting:
		return "booting"
	case disk.Activity.Boot > 0:
		return "booted in " + disk.Activity.Boot.Round(100*time.Millisecond).String()
	default:
		return "attached"
	}
}
