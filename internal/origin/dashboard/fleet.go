package dashboard

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"swarmboot/internal/origin/originapi"
)

// FleetHost is one line of `swarmboot hosts`. For a host that is not up, it has what the host last reported.
type FleetHost struct {
	Host
	Up         bool              `json:"up"` // it is checked in
	Version    string            `json:"version"`
	Key        string            `json:"key"`
	KeyExpires time.Time         `json:"key_expires,omitzero"`
	Ephemeral  bool              `json:"ephemeral"`
	FreeBytes  int64             `json:"free_bytes"`
	Share      float64           `json:"share"`         // of its row's slots
	Hot        *originapi.HotSet `json:"hot,omitempty"` // if the query named an image that has a hot set, and the host has answered
}

// Fleet is a list of hosts.
type Fleet []FleetHost

// Fleet lists the hosts, in no order.
func (w *Watcher) Fleet() Fleet {
	view, _, _ := w.snapshot(originapi.WatchQuery{}, w.source.Health().Key)
	w.mu.Lock()
	defer w.mu.Unlock()
	fleet := make(Fleet, 0, len(view.Hosts))
	for _, seen := range view.Hosts {
		if h := w.hosts[seen.Addr]; h != nil {
			listed := FleetHost{Host: seen, Up: !h.Down, Version: h.Report.Version, Key: h.Report.KeyStanding.Name,
				KeyExpires: h.Report.KeyStanding.Expires, Ephemeral: h.Report.Ephemeral, FreeBytes: h.Report.FreeBytes}
			if listed.Up && h.Drain == "" {
				listed.Share = h.Report.Share
			}
			fleet = append(fleet, listed)
		}
	}
	return fleet
}

// AddressesOf returns those of the listed hosts that have an address or a host name.
func (w *Watcher) AddressesOf(who string) (addrs []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.look()
	for addr, h := range w.hosts {
		if who == addr || who != "" && who == h.Report.Hostname {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// MergeFleets takes each host from the origin that knows most of it, and sorts them by site, rack and address.
func MergeFleets(byOrigin map[string]Fleet) Fleet {
	all := Fleet{}
	for _, origin := range slices.Sorted(maps.Keys(byOrigin)) {
		all = append(all, byOrigin[origin]...)
	}
	slices.SortStableFunc(all, func(a, b FleetHost) int { return cmp.Or(cmp.Compare(a.Addr, b.Addr), b.detail()-a.detail()) })
	all = slices.CompactFunc(all, func(a, b FleetHost) bool { return a.Addr == b.Addr })
	slices.SortFunc(all, func(a, b FleetHost) int { return byPlace(a.Host, b.Host) })
	return all
}

// detail ranks origins' accounts of one host.
func (h FleetHost) detail() (rank int) {
	for _, known := range []bool{h.Up, h.Hot != nil, h.Version != ""} {
		rank *= 2
		if known {
			rank++
		}
	}
	return rank
}

// WriteText lists the hosts for a terminal, with a column for the hot set if that was asked for.
func (f Fleet) WriteText(w io.Writer, withHot bool) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	hotColumn := func(text string) string {
		if !withHot {
			return ""
		}
		return "\t" + text
	}
	fmt.Fprintln(table, "HOST\tADDRESS\tSITE\tRACK\tVERSION\tKEY\tSTATE\tVMS\tFREE\tSHARE"+hotColumn("HOT SET"))
	for _, h := range f {
		state, hot := string(h.State), "-"
		if h.Ephemeral {
			state += ",ephemeral"
		}
		if h.Hot != nil {
			hot = fmt.Sprintf("%d%%", int(100*h.Hot.Fraction))
		}
		for _, text := range []string{h.Name, h.Addr, h.Site, h.Rack, h.Version, h.Key, state} {
			fmt.Fprint(table, plain(cmp.Or(text, "-")), "\t")
		}
		fmt.Fprintf(table, "%d\t%s\t%.1f%%%s\n", h.VMs, humanize.IBytes(uint64(max(h.FreeBytes, 0))), 100*h.Share, hotColumn(hot))
	}
}
