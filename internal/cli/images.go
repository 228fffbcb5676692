package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"
	"golang.org/x/term"

	"swarmboot/internal/cli/config"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/retry"
)

type imagesCommand struct {
	// Check finds rot that a listing cannot. It is off because every origin then reads its whole store. Turn it on before you replace
	// an origin or its disk. See journal/keeping-images.md.
	Check  bool      `config:"table" help:"Have every origin read all of its images, and exit 0 only if any one origin, or its disk, can safely be replaced."`
	Label  []string  `env:"-" config:"table" sep:"none" placeholder:"KEY[=VALUE]" help:"List only the images with this label. If it is given several times, all must match."`
	Prefix string    `env:"-" config:"table" placeholder:"TEXT" help:"List only the names that start with this."`
	Farm   farmFlags `embed:""`
}

// checkRemarkPeriod is how often a long check logs its progress.
const checkRemarkPeriod = 10 * time.Second

// Validate is called by the parser.
func (c *imagesCommand) Validate(line *kong.Context) error {
	if c.Check {
		return config.RefuseTyped(line, "cannot narrow --check, which reads every image", "label", "prefix")
	}
	for _, wanted := range c.Label {
		key, value, _ := strings.Cut(wanted, "=")
		if _, err := parseLabels([]string{key + "=" + value}); err != nil {
			return err
		}
	}
	return nil
}

func (c *imagesCommand) Run(e *env) error {
	if c.Check {
		return c.check(e)
	}
	return showOverview(e, c.Farm, func(_ *originclient.Client, all originapi.Overview) error {
		all.Images = slices.DeleteFunc(all.Images, func(l originapi.Listing) bool {
			return !strings.HasPrefix(l.Name, c.Prefix) || !hasLabels(l.Record, c.Label)
		})
		return printImages(e, all)
	})
}

func (c *imagesCommand) check(e *env) error {
	client, err := c.Farm.consult(e.ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	show, finish := progressBar("reading the stores")
	remarked := time.Now()
	all, unsafe := client.Check(e.ctx, func(read, total int64) {
		show(read, total)
		if time.Since(remarked) >= checkRemarkPeriod && !term.IsTerminal(int(os.Stderr.Fd())) {
			remarked = time.Now()
			e.log.Info("reading the stores", "read", humanize.Bytes(uint64(read)), "of", humanize.Bytes(uint64(total)))
		}
	})
	finish()
	if all.Answered > 0 {
		err = printImages(e, all)
	}
	if unsafe != nil {
		return fmt.Errorf("replace no origin: %w", unsafe)
	}
	return err
}

func printImages(e *env, all originapi.Overview) error {
	return e.print(all.Images, func(w io.Writer) {
		table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "NAME\tDIGEST\tSIZE\tPUBLISHED\tORIGINS\tHOSTS-USING\tTAGS\tSTAGE")
		for _, l := range all.Images {
			if l.Removed {
				l.Tags = []string{"(removed)"}
			}
			fmt.Fprintf(table, "%s\t%.12s\t%s\t%s\t%d/%d\t%d\t%s\t%s\n", l.Name, l.Digest, humanize.Bytes(uint64(l.Size)),
				l.Published.Local().Format(time.DateTime), len(l.Origins), all.Origins, len(l.Hosts), cmp.Or(strings.Join(l.Tags, ","), "-"), l.Stage)
		}
		table.Flush()
	})
}

// showOverview shows what the origins that answer know, and fails if any does not.
func showOverview(e *env, flags farmFlags, show func(*originclient.Client, originapi.Overview) error) error {
	client, err := flags.consult(e.ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	all, silent := client.List(e.ctx)
	if all.Answered == 0 {
		return silent
	}
	err = show(client, all)
	if silent != nil { // beside an origin that answers, one that refuses is as good as down
		return retry.Later(fmt.Errorf("the list may be incomplete: %w", silent))
	} else if all.Doubt != "" {
		return retry.Later(fmt.Errorf("the list may be out of date: %s", all.Doubt))
	}
	return err
}
