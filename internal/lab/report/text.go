package report

import (
	"fmt"
	"io"
	"text/tabwriter"
)

// WriteText prints the report, with Summary as the last line.
func (r *Report) WriteText(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	r.Guests.write(table, "guests")
	for _, c := range r.Classes {
		fmt.Fprintf(table, "  %s\t%d guests: median %.2f s, slowest %.2f s (host %d); reads %v\n", c.Name, c.Count, c.Boot.Median, c.Boot.Max, c.SlowestHost, c.Reads)
	}
	if r.Faulted != nil {
		r.Faulted.write(table, "on faulted hosts")
	}
	if !r.Local {
		fmt.Fprintf(table, "pieces\t%s from origins, %s from peers (%s from other racks)\n", MB(r.FromOrigins), MB(r.FromPeers), MB(r.FromOtherRacks))
		if r.Distinct > 0 {
			fmt.Fprintf(table, "  distinct\t%s read; origins sent %.2fx that; %.2f rack entries a piece\n", MB(r.Distinct), r.OriginOverDistinct, r.RackEntries)
		}
		if r.OriginsSent > 0 {
			fmt.Fprintf(table, "  origins\tcounted %s, and sent each piece %.2f times\n", MB(r.OriginsSent), r.SendsPerPiece)
		}
		if r.Unread > 0 {
			fmt.Fprintf(table, "  unread\t%s of that was placed, or prefetched in vain\n", MB(r.Unread))
		}
		fmt.Fprintf(table, "  crossings\t%v\n", r.Crossings)
		fmt.Fprintf(table, "  upload\tthe largest is %.2fx the mean\n", r.UploadOverMean)
		fmt.Fprintf(table, "nodes\tmedian/most: CPU %.2f/%.2f s, memory %.0f/%.0f MB, links %.0f/%.0f; %d restarts\n",
			r.CPU.Median, r.CPU.Max, r.PeakRSS.Median/1e6, r.PeakRSS.Max/1e6, r.Links.Median, r.Links.Max, r.Restarts)
	}
	if r.Late.Max > 0 {
		fmt.Fprintf(table, "late\ta host was ready %.2f s after the start, which counts as boot time\n", r.Late.Max)
	}
	table.Flush()
	for _, problem := range r.Problems {
		fmt.Fprintln(w, "problem:", problem)
	}
	fmt.Fprintln(w, r.Summary())
}

func (g Group) write(w io.Writer, title string) {
	fmt.Fprintf(w, "%s\t%d: %d unfinished, %d missing; %s read, %d wrong bytes, %d failed requests, %d reconnects\n",
		title, g.Count, g.Unfinished, g.Missing, MB(g.BytesRead), g.WrongBytes, g.FailedReads+g.FailedWrites, g.Reconnects)
	fmt.Fprintf(w, "  boot\tmedian %.2f s, slowest %.2f s (host %d)\n", g.Boot.Median, g.Boot.Max, g.SlowestHost)
	fmt.Fprintf(w, "  of which\tmedian/most: think %.2f/%.2f s, attach %.2f/%.2f s, the lab's own lag %.2f/%.2f s\n",
		g.Think.Median, g.Think.Max, g.Attach.Median, g.Attach.Max, g.Lag.Median, g.Lag.Max)
	fmt.Fprintf(w, "  reads\t%v\n", g.Reads)
}

// Summary is the run in one line.
func (r *Report) Summary() string {
	verdict, g, wrong := "PASS", r.Guests, r.Guests.WrongBytes
	if !r.Passed() {
		verdict = "FAIL"
	}
	if r.Faulted != nil {
		wrong += r.Faulted.WrongBytes
	}
	line := fmt.Sprintf("%s: slowest boot %.2f s, median %.2f s; %d of %d guests finished, %d wrong bytes; reads %v",
		verdict, g.Boot.Max, g.Boot.Median, g.Count-g.Unfinished-g.Missing, g.Count, wrong, g.Reads)
	if r.Local {
		return line + "; local disk"
	}
	return fmt.Sprintf("%s; %s from origins, %s from peers", line, MB(r.FromOrigins), MB(r.FromPeers))
}

// MB writes bytes as whole megabytes.
func MB(bytes int64) string { return fmt.Sprintf("%.0f MB", float64(bytes)/1e6) }
