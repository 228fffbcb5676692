package monitor

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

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
		metrics: func(m metrics) {
			m.gauge("origin_info", "The origin's version.", 1, prometheus.Labels{"version": version})
			originMetrics(m, o.View(farm.WatchQuery{}))
		},
		ready: func(context.Context) error { return o.Ready() },
		page:  page.Handler(o.Addr(), o.View),
	}
}

func originMetrics(m metrics, v watch.View) {
	m.counter("origin_sent_bytes_total", "Bytes of pieces sent to hosts.", v.Served.Bytes, nil)
	m.counter("origin_sent_pieces_total", "Pieces sent to hosts.", v.Served.Pieces, nil)
	m.counter("origin_distinct_bytes_total", "Bytes of pieces sent, each piece counted once.", v.Served.DistinctBytes, nil)
	m.gauge("origin_links", "Hosts' links for pieces.", float64(v.Served.Links), nil)
	m.traffic("farm", v.Total.FromPeers, v.Total.FromOrigins, v.Total.Reads)
	for state, count := range map[string]int{"ok": v.Counts.Up - v.Counts.Slow, "slow": v.Counts.Slow, "missing": v.Counts.Missing} {
		m.gauge("farm_hosts", "Hosts that the origin knows.", float64(count), prometheus.Labels{"state": state})
	}
	m.gauge("farm_vms", "VMs on hosts that are up.", float64(v.Counts.VMs), nil)
	m.gauge("farm_booting_vms", "VMs that are booting.", float64(v.Counts.Booting), nil)
	for _, image := range v.Images {
		if len(image.Slowest) > 0 {
			m.gauge("farm_slowest_boot_seconds", "The slowest remembered boot of a recent image.",
				image.Slowest[0].Boot.Seconds(), prometheus.Labels{"image": image.Name})
		}
	}
}
