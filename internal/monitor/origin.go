package monitor

import (
	"context"

	"swarmboot/internal/farm"
	"swarmboot/internal/watch"
	"swarmboot/internal/watch/page"
)

// Watched is an origin.
type Watched interface {
	Addr() string
	View(farm.WatchQuery) watch.View
	Ready() error
}

// Origin describes an origin, and the farm as it sees it.
func Origin(o Watched, version string) Daemon {
	return Daemon{
		defaultAddr: "127.0.0.1:7480",
		metrics: func(_ context.Context, m *metrics) error {
			m.gauge("origin_info", "The origin's version.", 1, label("version", version))
			originMetrics(m, o.View(farm.WatchQuery{}))
			return nil
		},
		ready: func(context.Context) error { return o.Ready() },
		page:  page.Handler(o.Addr(), o.View),
	}
}

func originMetrics(m *metrics, v watch.View) {
	m.counter("origin_sent_bytes_total", "Bytes of pieces sent to hosts.", v.Served.Bytes)
	m.counter("origin_sent_pieces_total", "Pieces sent to hosts.", v.Served.Pieces)
	m.counter("origin_distinct_bytes_total", "Bytes of pieces sent, each piece counted once.", v.Served.DistinctBytes)
	m.gauge("origin_links", "Hosts' links for pieces.", v.Served.Links)
	m.traffic("farm", v.Total.FromPeers, v.Total.FromOrigins, v.Total.Reads)
	for state, count := range map[string]int{"ok": v.Counts.Up - v.Counts.Slow, "slow": v.Counts.Slow, "missing": v.Counts.Missing, "drained": v.Counts.Drained} {
		m.gauge("farm_hosts", "Hosts that the origin knows.", count, label("state", state))
	}
	m.gauge("farm_vms", "VMs on hosts that are up.", v.Counts.VMs)
	m.gauge("farm_booting_vms", "VMs that are booting.", v.Counts.Booting)
	for _, image := range v.Images {
		if len(image.Slowest) > 0 {
			m.gauge("farm_slowest_boot_seconds", "The slowest remembered boot of a recent image.",
				image.Slowest[0].Boot.Seconds(), label("image", image.Name))
		}
	}
}
