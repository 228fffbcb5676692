package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize/english"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/dashboard"
)

type statusCommand struct{ dataFlag }

func (c *statusCommand) Run(e *env) error {
	s, err := c.node().Status(e.ctx)
	if err != nil {
		return err
	}
	return e.print(s, func(w io.Writer) {
		table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
		defer table.Flush()
		fmt.Fprintf(table, "node\t%s, rack %q, version %s, up %s\n", s.Addr, s.Rack, s.Version, time.Since(s.Started).Round(time.Second))
		if s.Site != "" {
			fmt.Fprintf(table, "site\t%s\n", s.Site)
		}
		if s.Mbit > 0 {
			fmt.Fprintf(table, "link\t%d Mb/s in the best of its last trials, which follow storms, so it serves %.1f%% of its rack's pieces\n", s.Mbit, 100*s.Share)
		}
		fmt.Fprintf(table, "key\t%s\n", s.Key)
		if s.Drain != "" {
			fmt.Fprintf(table, "state\t%s\n", s.Drain)
		}
		for _, problem := range s.Problems {
			fmt.Fprintf(table, "problem\t%s\n", problem)
		}
		if s.Reads.Failed+s.FailedWrites > 0 {
			fmt.Fprintf(table, "failed\t%s of guests\n", dashboard.Failures(s.Reads.Failed, s.FailedWrites))
		}
		if s.Reads.Slow()+s.Reads.Unanswered > 0 {
			fmt.Fprintf(table, "reads\t%d over 2 s, %d never answered\n", s.Reads.Slow(), s.Reads.Unanswered)
		}
		if paused := s.Pause.Length(); paused > 0 {
			fmt.Fprintf(table, "paused\tfor %s, %s ago\n", dashboard.Span(paused), time.Since(s.Pause.To).Round(time.Second))
		}
		for _, vm := range s.VMs {
			for _, trouble := range vm.Trouble {
				if trouble.Kind == nodeapi.Stall {
					fmt.Fprintf(table, "stalled\tVM %s: %s\n", vm.VM, trouble.Message)
				}
			}
		}
		fmt.Fprintf(table, "hosts\t%d up, with %s\n", s.Members, english.Plural(s.Links, "link", ""))
		fmt.Fprintf(table, "received\t%s from peers (%s from other racks), %s from origins\n",
			binarySize(s.FromPeers), binarySize(s.FromOtherRacks), binarySize(s.FromOrigins))
		fmt.Fprintf(table, "sent\t%s\n", binarySize(s.Sent))
		fmt.Fprintf(table, "cache\t%s of %s, %d pieces, %d found damaged\n",
			binarySize(s.Cache.Bytes), binarySize(s.Cache.Limit), s.Cache.Pieces, s.Cache.Damaged)
		fmt.Fprintf(table, "decoded\t%s of %s in memory\n", binarySize(s.Decoded.Bytes), binarySize(s.Decoded.Limit))
		disks := 0
		for _, vm := range s.VMs {
			disks += len(vm.All())
		}
		fmt.Fprintf(table, "disks\t%d\n", disks)
		if len(s.Warming) > 0 {
			fmt.Fprintf(table, "warming\t%s\n", strings.Join(s.Warming, ", "))
		}
		if len(s.Placing) > 0 {
			fmt.Fprintf(table, "placing\t%s\n", strings.Join(s.Placing, ", "))
		}
		if len(s.Suspects) > 0 {
			fmt.Fprintf(table, "suspects\t%s\n", strings.Join(s.Suspects, ", "))
		}
		for _, wait := range s.Waiting {
			fmt.Fprintf(table, "waiting\t%s for piece %.12s, asked of %s\n",
				wait.For.Round(time.Millisecond), wait.Piece, cmp.Or(strings.Join(wait.Asked, " and "), "nobody: no source can be reached"))
		}
	})
}
