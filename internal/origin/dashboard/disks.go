package dashboard

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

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

// DiskList says how fresh an origin's list of one host's disks is.
type DiskList struct {
	AsOf     time.Time `json:"as_of,omitzero"` // the origin's first report with these disks; zero if it has had none
	HostDown bool      `json:"host_down,omitempty"`
}

// diskLists needs w.mu.
func (w *Watcher) diskLists() map[string]DiskList {
	lists := map[string]DiskList{}
	for addr, h := range w.hosts {
		lists[addr] = DiskList{h.disksAsOf, h.Down}
	}
	return lists
}

func sameDisk(a, b originapi.VM) bool { return keyOf(a) == keyOf(b) && a.Kept == b.Kept }

// takeFresherDisks takes another origin's word for the down hosts of which it has heard more lately.
func (v *View) takeFresherDisks(other View) {
	fresher := map[string]bool{}
	v.DiskLists = maps.Clone(v.DiskLists)
	for addr, own := range v.DiskLists {
		if theirs := other.DiskLists[addr]; own.HostDown && theirs.AsOf.After(own.AsOf) {
			fresher[addr], v.DiskLists[addr] = true, DiskList{theirs.AsOf, true}
		}
	}
	if len(fresher) == 0 {
		return
	}
	v.Disks = slices.DeleteFunc(slices.Clone(v.Disks), func(d Disk) bool { return fresher[d.Host] })
	known := map[vmKey]bool{} // a disk may have moved to another address
	for _, d := range v.Disks {
		known[keyOf(d.VM)] = !d.Attached.IsZero()
	}
	for _, d := range other.Disks {
		if fresher[d.Host] && !known[keyOf(d.VM)] {
			v.Disks = append(v.Disks, d)
		}
	}
	slices.SortFunc(v.Disks, byHost)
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
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", plain(d.Hostname), plain(d.Host), plain(d.Name), plain(d.Images()), d.Age(), state)
	}
}
