package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"

	"swarmboot/internal/cli/config"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
)

type gcCommand struct {
	KeepLast   *int       `placeholder:"N" help:"First remove all images but the newest N releases, the newest N commits, and those with a VM, a tag or a recent tag."`
	OlderThan  config.Age `placeholder:"AGE" help:"First remove the images that were published longer ago than this, such as 30d. Those that --keep-last keeps stay, and it is 1 unless you give it."`
	KeepTagged int        `default:"3" placeholder:"N" help:"With --keep-last or --older-than: also keep the last N images that each tag pointed at before, to roll back to (default: ${default})."`
	// A Grace of 0 frees space at once. It is not the default because a restart can hide a disk, whose image would then go. Give it once
	// every host with a disk has been up since that restart. See journal/one-log.md.
	Grace  time.Duration `default:"168h" placeholder:"DURATION" help:"How long a removed image stays in the trash after a host or an origin has restarted, in case that hid a disk on it. 0 frees it now (default: ${default})."`
	Prefix *string       `placeholder:"TEXT" help:"Apply --keep-last and --older-than only to the names that start with this."`
	DryRun bool          `help:"Say what would happen, and change nothing."`
	Farm   farmFlags     `embed:""`
}

// Validate is called by the parser.
func (c *gcCommand) Validate(line *kong.Context) error {
	switch {
	case c.KeepTagged < 0 || c.Grace < 0:
		return errors.New("--keep-tagged and --grace cannot be negative")
	case c.OlderThan > 0 && (c.KeepLast == nil || *c.KeepLast == 0):
	case c.KeepLast == nil:
		return config.RefuseTyped(line, "needs --keep-last or --older-than", "prefix", "keep-tagged")
	case *c.KeepLast < 1:
		return errors.New("--keep-last must be at least 1, or 0 with --older-than; `swarmboot rm` removes the last image")
	}
	return nil
}

func (c *gcCommand) Run(e *env) error {
	retention := originclient.Retention{DryRun: c.DryRun, OlderThan: time.Duration(c.OlderThan), KeepTagged: &c.KeepTagged, Grace: &c.Grace}
	if c.Prefix != nil {
		retention.Prefix = *c.Prefix
	}
	if c.KeepLast != nil {
		retention.KeepLast = *c.KeepLast
	} else if c.OlderThan > 0 { // a farm that has had no release for a while keeps its last
		retention.KeepLast = 1
	}
	client, err := c.Farm.connect(keys.Publisher)
	if err != nil {
		return err
	}
	defer client.Close()
	retention.Waiting = func(why error) { e.log.Warn("waiting", "for", why) }
	result, err := client.Collect(e.ctx, retention)
	if err != nil {
		return err
	}
	removed, freed := "removed", "freed"
	if c.DryRun {
		removed, freed = "would remove", "would free"
	}
	return e.printChange(result, func(w io.Writer) {
		for _, name := range result.Removed {
			fmt.Fprintln(w, removed, name)
		}
		for _, name := range result.InUse {
			fmt.Fprintf(w, "spared %s: a VM stands on it\n", name)
		}
		for _, name := range result.Tagged {
			fmt.Fprintf(w, "spared %s: it has a tag\n", name)
		}
		for _, name := range result.WasTagged {
			fmt.Fprintf(w, "spared %s: it had a tag lately, which may be rolled back to it\n", name)
		}
		for _, name := range result.Read {
			fmt.Fprintf(w, "spared %s: %s\n", name, whoReads(name, result.Readers))
		}
		explainSpares(w, result.Unheard, "the old image")
		var spares []catalog.Spare
		for _, origin := range slices.Sorted(maps.Keys(result.Origins)) {
			report := result.Origins[origin]
			fmt.Fprintf(w, "%s: %s %s, keeping %s\n", origin, freed, humanize.Bytes(uint64(report.Freed)), humanize.Bytes(uint64(report.Kept)))
			spares = append(spares, report.SparedFor...)
		}
		explainSpares(w, spares, "the data of the removed image")
		for _, name := range result.StillRead {
			fmt.Fprintf(w, "the data of the removed image %s stays: %s\n", name, whoReads(name, result.Readers))
		}
		for _, held := range result.Trash {
			fmt.Fprintf(w, "the data of the removed image %s stays in the trash until %s, since a host or an origin has restarted or lapsed, which can hide a disk on it; "+
				"if every host with a disk has been up since, `swarmboot gc --grace 0` frees it now\n", held.Image, time.Now().Add(held.For).Format(time.DateTime))
		}
	})
}

// whoReads says why an image counts as being read.
func whoReads(image string, readers []originapi.Reader) string {
	readers = slices.DeleteFunc(slices.Clone(readers), func(r originapi.Reader) bool { return r.Image != image })
	if len(readers) == 0 {
		return "an unfinished publish builds on it, or its bytes are being read under another name"
	}
	last := slices.MinFunc(readers, func(a, b originapi.Reader) int { return cmp.Compare(a.Silence, b.Silence) })
	who := fmt.Sprintf("an export, a standalone run or a publish reads it, with the key %s from %s", last.Key, last.From)
	if last.Silence > 0 {
		who += fmt.Sprintf(", and has been silent for %v; `swarmboot gc --grace 0` takes it for dead", last.Silence.Round(time.Second))
	}
	return who
}

// explainSpares says, for each image that stays, which hosts it stays for.
func explainSpares(w io.Writer, spares []catalog.Spare, what string) {
	const mostNamed = 5
	up := map[string]bool{}
	for _, s := range spares {
		up[s.ID] = up[s.ID] || s.Up
	}
	hosts := map[string][]string{} // by the start of their line
	for _, s := range spares {
		why, host := "is still in use on", s.Host
		if !up[s.ID] && s.ID != s.Host {
			host += " (" + s.ID + ")"
		}
		switch {
		case !s.InUse && up[s.ID]:
			why = "stays for hosts that cannot vouch for their disks (see `swarmboot vms` and the log there):"
		case !s.InUse:
			why = "stays for hosts that are down, until they return or you run `swarmboot forget` on them:"
		}
		line := fmt.Sprintf("%s %s %s", what, s.Image, why)
		hosts[line] = append(hosts[line], host)
	}
	for _, line := range slices.Sorted(maps.Keys(hosts)) {
		named := slices.Compact(slices.Sorted(slices.Values(hosts[line])))
		if len(named) > mostNamed {
			named = append(named[:mostNamed], fmt.Sprintf("and %d more, which --json lists", len(named)-mostNamed))
		}
		fmt.Fprintln(w, line, strings.Join(named, ", "))
	}
}
