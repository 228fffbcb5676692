package watch

import (
	"fmt"
	"io"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
)

// maxTroubled bounds the hosts that the text names.
const maxTroubled = 40

// WriteText describes the farm for a terminal.
func (f Farm) WriteText(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	c := f.Counts
	fmt.Fprintf(table, "hosts: %d up, %d of them slow, %d missing", c.Up, c.Slow, c.Missing)
	if c.Drained > 0 {
		fmt.Fprintf(table, ", %d drained", c.Drained)
	}
	fmt.Fprintf(table, "\nVMs: %d, %d of them booting\n", c.VMs, c.Booting)
	fmt.Fprintln(table, "\nORIGIN\tHOSTS\tSENT\tDISTINCT")
	for _, o := range f.Origins {
		if o.Up {
			fmt.Fprintf(table, "%s\t%d\t%s\t%s\n", o.Addr, o.HostsUp, Size(o.Bytes), Size(o.DistinctBytes))
		} else {
			fmt.Fprintf(table, "%s\tno answer\t-\t-\n", o.Addr)
		}
	}
	for i, h := range f.Troubled() {
		if i == 0 {
			fmt.Fprintln(table, "\nHOST\tRACK\tSTATE\tWHY")
		} else if i == maxTroubled {
			fmt.Fprintf(table, "and %d more, which --json lists\n", c.Slow+c.Missing-i)
			break
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", plain(h.Addr), plain(h.Rack), h.State, h.Why)
	}
	for _, image := range f.Images {
		fmt.Fprintf(table, "\nimage %s: %d boots, median %s; %d reads, %d over 2 s, %d failed; %s from peers, %s from origins\n",
			plain(image.Name), image.Boots, Span(image.MedianBoot), image.Reads, image.SlowReads, image.FailedReads,
			Size(image.FromPeers), Size(image.FromOrigins))
		for i, vm := range image.Slowest {
			if i == 0 {
				fmt.Fprintln(table, "  SLOWEST\tHOST\tBOOT\tSTATE\tWORST READ\tOVER 2 S")
			}
			fmt.Fprintf(table, "  %s\t%s\t%s\t%s\t%s\t%d\n", plain(vm.Name), plain(vm.Host), vm.BootTime(), vm.State(), Span(vm.ReadMax), vm.SlowReads)
		}
	}
}

// WriteText says where a VM's waiting went.
func (vm VM) WriteText(w io.Writer) {
	fmt.Fprintf(w, "VM %s on %s, image %s, attached %s\n", plain(vm.Name), plain(vm.Host), plain(vm.Image), vm.Attached.Local().Format(time.DateTime))
	fmt.Fprintf(w, "  boot    %s, %s\n", vm.BootTime(), vm.State())
	fmt.Fprintf(w, "  reads   %d: median %s, p99 %s, worst %s; %d over 2 s, %d failed\n",
		vm.Reads, Span(vm.ReadP50), Span(vm.ReadP99), Span(vm.ReadMax), vm.SlowReads, vm.FailedReads)
	fmt.Fprintf(w, "  waited  %s for peers, %s for origins, %s for the local disk\n", Span(vm.WaitPeer), Span(vm.WaitOrigin), Span(vm.WaitDisk))
}

// State says how far the VM's boot has come.
func (vm VM) State() string {
	switch {
	case vm.HostMissing:
		return "host missing"
	case vm.inProgress():
		return "booting"
	case vm.Ended:
		return "ended"
	case vm.Boot > 0:
		return "booted"
	default:
		return "attached"
	}
}

// BootTime spells the boot's length, which is a lower bound unless the boot was seen to finish.
func (vm VM) BootTime() string {
	switch {
	case vm.Boot == 0:
		return "-"
	case vm.Booting:
		return "≥ " + Span(vm.Boot)
	default:
		return Span(vm.Boot)
	}
}

// Size spells a number of bytes.
func Size(bytes int64) string { return humanize.Bytes(uint64(max(bytes, 0))) }

// Span spells a duration to two or three figures.
func Span(d time.Duration) string {
	switch {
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
