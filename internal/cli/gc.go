package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"

	"swarmboot/internal/farm"
	"swarmboot/internal/keys"
)

type gcCommand struct {
	KeepLast *int      `placeholder:"N" help:"First remove all images but the newest N, and those that a VM stands on."`
	Prefix   string    `placeholder:"TEXT" help:"Apply --keep-last only to the names that start with this."`
	DryRun   bool      `help:"Say what would happen, and change nothing."`
	Farm     farmFlags `embed:""`
}

func (c *gcCommand) Run(e *env) error {
	if c.KeepLast != nil && *c.KeepLast < 1 {
		return wrongValue{errors.New("--keep-last must be at least 1; `swarmboot rm` removes the last image")}
	}
	retention := farm.Retention{Prefix: c.Prefix, DryRun: c.DryRun}
	if c.KeepLast != nil {
		retention.KeepLast = *c.KeepLast
	}
	client, err := c.Farm.connect(keys.Publisher)
	if err != nil {
		return err
	}
	defer client.Close()
	result, err := client.Collect(e.ctx, retention)
	if err != nil {
		return err
	}
	removed, freed := "removed", "freed"
	if c.DryRun {
		removed, freed = "would remove", "would free"
	}
	return e.print(result, func(w io.Writer) {
		for _, name := range result.Removed {
			fmt.Fprintln(w, removed, name)
		}
		for _, name := range result.InUse {
			fmt.Fprintf(w, "spared %s: a VM stands on it\n", name)
		}
		for _, origin := range slices.Sorted(maps.Keys(result.Origins)) {
			report := result.Origins[origin]
			fmt.Fprintf(w, "%s: %s %s, keeping %s\n", origin, freed, humanize.Bytes(uint64(report.Freed)), humanize.Bytes(uint64(report.Kept)))
			for _, name := range report.Spared {
				fmt.Fprintf(w, "%s: the data of the removed image %s is still in use\n", origin, name)
			}
		}
	})
}
