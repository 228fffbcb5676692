package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/retry"
)

type inspectCommand struct {
	Image string    `arg:"" help:"A name or a tag, perhaps with @DIGEST."`
	Farm  farmFlags `embed:""`
}

// inspection is the result of inspect.
type inspection struct {
	originapi.Listing
	*originapi.Usage              // nil if no origin could measure it
	Labels           store.Labels `json:"labels"`                // even if there are none
	ParentName       string       `json:"parent_name,omitempty"` // unless the parent has been removed
}

func (c *inspectCommand) Run(e *env) error {
	ref, err := catalog.ParseRef(c.Image)
	if err != nil {
		return wrongValue{err}
	}
	return showOverview(e, c.Farm, func(client *originclient.Client, all originapi.Overview) error {
		live := slices.DeleteFunc(all.Images, func(l originapi.Listing) bool { return l.Removed })
		name := cmp.Or(all.Tags[ref.Name].Image(), ref.Name)
		i := slices.IndexFunc(live, func(l originapi.Listing) bool { return l.Name == name })
		if i < 0 {
			return fmt.Errorf("image %s: %w, or removed", name, store.ErrNotFound)
		} else if err := ref.Check(live[i].Record); err != nil {
			return err
		}
		result := inspection{Listing: live[i], Labels: live[i].Labels}
		if parent := slices.IndexFunc(live, func(l originapi.Listing) bool { return l.Digest == result.Parent }); parent >= 0 {
			result.ParentName = live[parent].Name
		}
		usage, unmeasured := client.Usage(e.ctx, result.Listing)
		if unmeasured == nil {
			result.Usage = &usage
		}
		return cmp.Or(e.print(result, result.write), retry.Later(unmeasured))
	})
}

func (i inspection) write(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	row := func(heading string, lines ...string) {
		fmt.Fprintf(table, "%s:\t%s\n", heading, cmp.Or(strings.Join(lines, "\n\t"), "-"))
	}
	kind, checksum := "release", cmp.Or(i.SourceChecksum, "- (published without --sha256 or --sha512)")
	if i.Commit {
		kind, checksum = "commit", i.SourceChecksum
	}
	parent := ""
	if i.Parent != (piece.Name{}) {
		parent = fmt.Sprintf("%s@%.12s", cmp.Or(i.ParentName, "(removed)"), i.Parent)
	}
	row("Name", i.Name)
	row("Digest", i.Digest.String())
	row("Kind", kind)
	row("Stage", string(i.Stage))
	row("Tags", strings.Join(i.Tags, ", "))
	row("Published", i.Published.Local().Format(time.DateTime))
	row("Publisher", forTerminal(i.Publisher))
	row("Source checksum", forTerminal(checksum))
	row("Parent", parent)
	row("Disk size", inBytes(i.Size))
	if i.Usage != nil {
		for _, part := range i.Parts {
			row("Part "+part.Name, fmt.Sprintf("%s bytes", humanize.Comma(part.Size)))
		}
		row("Stored", inBytes(i.Stored))
		row("Unshared", inBytes(i.Unshared))
	}
	row("Origins", strings.Join(i.Origins, ", "))
	row("Hosts with VMs", fmt.Sprint(len(i.Hosts)))
	row("Labels", labelLines(i.Labels)...)
}
