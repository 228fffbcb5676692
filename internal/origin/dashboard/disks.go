package dashboard

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"swarmboot/internal/origin/originapi"
)

// Disk is a VM's disk, as its host last reported it.
type Disk struct {
	originapi.VM
	Host     string `json:"host"`
	Hostname string `json:"hostname"`
	HostDown bool   `json:"host_down"`
}

// Disks is a list by host and VM.
type Disks []Disk

// disks lists every disk that stands on an image, or on any if that is "". It needs w.mu.
func (w *Watcher) disks(image string) Disks {
	disks := Disks{}
	for _, h := range w.hosts {
		for _, vm := range h.Report.VMs {
			if vm.Matches(image) {
				disks = append(disks, Disk{vm, h.Addr, h.Report.Hostname, h.Down})
			}
		}
	}
	return disks
}

// addUnheardDisks takes another origin's word for the hosts from which this one has no report, as after it has lost its disk.
func (v *View) addUnheardDisks(others Disks) {
	unheard := map[string]bool{}
	for _, h := range v.Hosts {
		unheard[h.Addr] = h.Name == ""
	}
	known := map[vmKey]bool{} // a disk may have moved to another address
	for _, d := range v.Disks {
		unheard[d.Host], known[keyOf(d.VM)] = false, true
	}
	others = slices.DeleteFunc(slices.Clone(others), func(d Disk) bool { return !unheard[d.Host] || known[keyOf(d.VM)] })
	if len(others) > 0 {
		v.Disks = slices.SortedFunc(slices.Values(slices.Concat(v.Disks, others)), byHost)
	}
}

func byHost(a, b Disk) int {
	return cmp.Or(naturally(a.Hostname, b.Hostname), naturally(a.Host, b.Host), naturally(a.Name, b.Name))
}

// WriteText lists the disks for a terminal.
func (disks Disks) WriteText(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "HOST\tADDRESS\tVM\tIMAGE\tAGE\tSTATE")
	for _, d := range disks {
		state := d.State()
		if d.HostDown {
			state += ", host down"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", plain(d.Hostname), plain(d.Host), plain(d.Name), plain(d.Image), d.Age(), state)
	}
}
