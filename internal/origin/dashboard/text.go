package dashboard

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

// WriteText describes the farm for a terminal.
func (f Farm) WriteText(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	f.writeStorms(table)
	c := f.Counts
	fmt.Fprintf(table, "hosts: %d up, %d of them slow, %d missing", c.Up, c.Slow, c.Missing)
	if c.Unreachable > 0 {
		fmt.Fprintf(table, ", %d unreachable", c.Unreachable)
	}
	if c.Faulty > 0 {
		fmt.Fprintf(table, ", %d faulty", c.Faulty)
	}
	if c.Drained > 0 {
		fmt.Fprintf(table, ", %d drained", c.Drained)
	}
	fmt.Fprintf(table, "\nVMs: %d, %d of them booting\n", c.VMs, c.Booting)
	if f.Health.Key.Also != "" {
		fmt.Fprintf(table, "keys: being rotated; %s has one of %s\n", f.SeenFrom, plain(f.Health.Key.String()))
	}
	for _, key := range f.dueKeys() {
		fmt.Fprintf(table, "key: %s\n", plain(key))
	}
	fmt.Fprintln(table, "\nORIGIN\tHOSTS\tSENT\tDISTINCT\tSTORE\tUNCHECKED\tFREE\tSTATE")
	for _, o := range f.Origins {
		if o.Up {
			fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\t%s\t%s\n", o.Addr, o.HostsUp, Size(o.Bytes), Size(o.DistinctBytes),
				Size(o.StoreBytes), Size(o.UncheckedBytes), Size(o.FreeBytes), plain(o.State()))
		} else {
			fmt.Fprintf(table, "%s\t-\t-\t-\t-\t-\t-\tno answer\n", o.Addr)
		}
	}
	for _, witness := range f.Health.Witnesses {
		fmt.Fprintf(table, "witness %s: %s\n", plain(witness.Addr), plain(witness.State()))
	}
	if works := f.Works(); works != "" {
		fmt.Fprintln(table, works)
	}
	for i, s := range f.Sites {
		if i == 0 {
			fmt.Fprintln(table, "\nSITE\tUP\tSLOW\tFAULTY\tMISSING\tVMS\tBOOTING\tFROM PEERS\tFROM ORIGINS")
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t%d\t%s\t%s\n", plain(cmp.Or(s.Name, "-")), s.Up, s.Slow, s.Faulty, s.Missing, s.VMs, s.Booting,
			Size(s.FromPeers), Size(s.FromOrigins))
	}
	for i, h := range f.Troubled() {
		if i == 0 {
			fmt.Fprintln(table, "\nHOST\tRACK\tSTATE\tWHY")
		} else if i == maxTroubled {
			fmt.Fprintln(table, "and more, which `swarmboot hosts` lists")
			break
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", hostLabel(h.Name, h.Addr), plain(h.Rack), h.State, plain(h.Why))
	}
	for i, vm := range f.Failing {
		if i == 0 {
			fmt.Fprintln(table, "\nVM\tIMAGE\tHOST\tATTACHED\tTROUBLE")
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", plain(vm.Name), plain(vm.Image), hostLabel(vm.Hostname, vm.Host), Clock(vm.Since()), plain(vm.Trouble()))
	}
	images := slices.Clone(f.Images) // those in use first, and then the newest
	slices.SortStableFunc(images, func(a, b Image) int { return b.LastAttached.Compare(a.LastAttached) })
	for i, image := range images {
		if i < RecentImages || image.Booting > 0 || image.Name == f.Images[0].Name {
			image.writeText(table, c.Up)
		}
	}
}

// writeStorms gives one line to each storm, and one to each bottleneck.
func (v View) writeStorms(w io.Writer) {
	if len(v.Storms) == 0 {
		return
	}
	fmt.Fprintf(w, "BEGAN\tIMAGE\tGUESTS\tTIME\tUSUAL")
	for _, party := range parties {
		fmt.Fprintf(w, "\t%s", strings.ToUpper(string(party)))
	}
	fmt.Fprintln(w, "\tVERDICT")
	for _, s := range v.Storms {
		fmt.Fprintf(w, "%s %s\t%s\t%d\t%s\t%s", s.Kind(), Clock(s.Began), plain(s.Image), s.Guests, s.Length(), s.UsualLength())
		for _, part := range s.Split.Parts() {
			fmt.Fprintf(w, "\t%s", part.Share())
		}
		fmt.Fprintf(w, "\t%s\n", plain(s.Verdict()))
	}
	for _, bottleneck := range v.Bottlenecks {
		fmt.Fprintf(w, "slow: %s\n", plain(bottleneck.String()))
	}
	fmt.Fprintln(w)
}

func (image Image) writeText(w io.Writer, hosts int) {
	fmt.Fprintf(w, "\nimage %s: %d boots, median %s; %d reads, %d over 2 s, %d failed; %s from peers, %s from origins\n",
		plain(image.Name), image.Boots, image.Median(), image.Reads, image.SlowReads, image.FailedReads,
		Size(image.FromPeers), Size(image.FromOrigins))
	fmt.Fprintf(w, "  %s; on %s; warm on %s", image.progress(), english.Plural(len(image.Origins), "origin", ""), image.Warm.Of(hosts))
	if len(image.Tags) > 0 {
		fmt.Fprintf(w, "; tagged %s", plain(strings.Join(image.Tags, ", ")))
	}
	fmt.Fprintln(w)
	if release := image.Release; release != nil {
		fmt.Fprintf(w, "  whole wait %s: %s\n", release.Length(), release.Parts())
		if release.Open {
			fmt.Fprintln(w, "    so far: a guest that starts now still counts")
		} else if release.Steady {
			fmt.Fprintf(w, "    of its first %s: jobs have kept arriving since\n", english.Plural(release.Guests, "guest", ""))
		}
		for _, site := range release.Sites {
			fmt.Fprintf(w, "    at site %s %s: %s; median %s\n", plain(cmp.Or(site.Site, "-")), site.Length(), site.progress(), site.Median())
		}
	}
	if len(image.Storms) > 1 {
		fmt.Fprintf(w, "  latest %s, %s\n", image.Storms[0].Kind(), image.Storms[0].summary())
	}
	for i, vm := range image.Latest().Slowest {
		if i == 0 {
			fmt.Fprintln(w, "  SLOWEST\tHOST\tATTACHED\tBOOT\tSTATE\tWORST WAIT\tOVER 2 S\tTROUBLE")
		}
		fmt.Fprintf(w, "  %s\t%s\t%s\t%s\t%s\t%s\t%d\t%s\n", plain(vm.Name), hostLabel(vm.Hostname, vm.Host), Clock(vm.Since()), vm.BootTime(), vm.State(),
			Span(vm.WorstWait()), vm.SlowReads, plain(cmp.Or(vm.Trouble(), "-")))
	}
	for _, storm := range image.Storms[min(1, len(image.Storms)):] {
		fmt.Fprintf(w, "  earlier %s, %s; slowest %s, %s\n", storm.Kind(), storm.summary(), storm.Slowest[0].BootTime(), plain(storm.Slowest[0].Name))
	}
}

func (s Storm) summary() string {
	return fmt.Sprintf("%s: %s; median %s", Clock(s.Began), s.progress(), s.Median())
}

func (t Tally) progress() string {
	text := fmt.Sprintf("%d started, %d booting, %d done", t.Guests, t.Booting, t.Booted)
	if t.CutShort > 0 {
		text += fmt.Sprintf(", %d cut short", t.CutShort)
	}
	if t.HostMissing > 0 {
		text += fmt.Sprintf(", %d on missing hosts", t.HostMissing)
	}
	if t.HeldUp > 0 {
		text += fmt.Sprintf(", %d held up in attach", t.HeldUp)
	}
	if t.Partial {
		text += " (only those that the origin remembers)"
	}
	return text
}

func hostLabel(name, addr string) string { return plain(strings.TrimSpace(name + " " + addr)) }

// WriteText says where a VM's waiting went.
func (vm VM) WriteText(w io.Writer) {
	if vm.Awaiting {
		fmt.Fprintf(w, "VM %s on %s has waited for image %s since %s\n", plain(vm.Name), plain(vm.Host), plain(vm.Image), vm.Since().Local().Format(time.DateTime))
		return
	}
	fmt.Fprintf(w, "VM %s on %s, image %s, attached %s\n", plain(vm.Name), plain(vm.Host), plain(vm.Image), vm.Since().Local().Format(time.DateTime))
	fmt.Fprintf(w, "  boot    %s, %s\n", vm.BootTime(), vm.State())
	if vm.Boot > 0 {
		fmt.Fprintf(w, "  of it   %s\n", vm.split())
	}
	fmt.Fprintf(w, "  reads   %d: median %s, p99 %s, worst %s; %d over 2 s, %d failed, %d never answered\n",
		vm.Reads, Span(vm.ReadP50), Span(vm.ReadP99), Span(vm.ReadMax), vm.SlowReads, vm.FailedReads, vm.UnansweredReads)
	fmt.Fprintf(w, "  waited  %s for peers, %s for origins, %s for the local disk, %s for its node, %s in attach\n",
		Span(vm.WaitPeer), Span(vm.WaitOrigin), Span(vm.WaitDisk), Span(vm.waitForNode()), Span(vm.WaitAttach))
	if trouble := vm.Trouble(); trouble != "" {
		fmt.Fprintf(w, "  trouble %s\n", plain(trouble))
	}
}

// Failures spells counts of reads and writes, leaving out one that is zero.
func Failures(reads, writes int64) string {
	var parts []string
	if reads > 0 {
		parts = append(parts, english.Plural(int(reads), "read", ""))
	}
	if writes > 0 {
		parts = append(parts, english.Plural(int(writes), "write", ""))
	}
	return strings.Join(parts, " and ")
}

// atLeast marks a figure that is only a lower bound.
func atLeast(bound bool, figure string) string {
	if bound {
		return "≥ " + figure
	}
	return figure
}

// Size spells a number of bytes.
func Size(bytes int64) string { return humanize.Bytes(uint64(max(bytes, 0))) }

// Clock spells a moment in the local zone, with its day unless that is today.
func Clock(t time.Time) string {
	t, now := t.Local(), time.Now()
	if t.YearDay() == now.YearDay() && t.Year() == now.Year() {
		return t.Format(time.TimeOnly)
	}
	return t.Format("2 Jan 15:04")
}

// Span spells a duration to two or three figures.
func Span(d time.Duration) string {
	switch {
	case d >= 1000*time.Second:
		return d.Round(time.Second).String()
	case d >= time.Second:
		return fmt.Sprintf("%.1f s", d.Seconds())
	case d >= 10*time.Millisecond || d == 0:
		return fmt.Sprintf("%d ms", d.Milliseconds())
	default:
		return fmt.Sprintf("%.2f ms", d.Seconds()*1e3)
	}
}

// plain escapes whatever a terminal would obey.
func plain(text string) string {
	quoted := strconv.Quote(text)
	return quoted[1 : len(quoted)-1]
}
