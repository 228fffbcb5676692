package monitor

import (
	"context"
	"math"
	"time"

	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/dashboard/page"
	"swarmboot/internal/origin/originapi"
)

// Watched is an origin.
type Watched interface {
	View(originapi.WatchQuery) dashboard.View
	Ready() error
	BackupLag() (lag time.Duration, keepsBackup bool)
}

// Origin describes an origin, and the farm as it sees it.
func Origin(o Watched, version string) Daemon {
	return Daemon{
		defaultAddr: "127.0.0.1:7480",
		metrics: func(_ context.Context, m *metrics) error {
			m.gauge("origin_info", "The origin's version.", 1, label("version", version))
			originMetrics(m, o.View(originapi.WatchQuery{}))
			if lag, keepsBackup := o.BackupLag(); keepsBackup {
				m.gauge("origin_backup_lag_seconds", "For how long the backup in its bucket has lacked a change.", lag.Seconds())
			}
			return nil
		},
		ready: func(context.Context) error { return o.Ready() },
		page:  page.Handler(o.View),
	}
}

func originMetrics(m *metrics, v dashboard.View) {
	m.counter("origin_sent_bytes_total", "Bytes of pieces sent to hosts.", v.Served.Bytes)
	m.counter("origin_sent_pieces_total", "Pieces sent to hosts.", v.Served.Pieces)
	m.counter("origin_distinct_bytes_total", "Bytes of pieces sent, each piece counted once.", v.Served.DistinctBytes)
	m.gauge("origin_links", "Hosts' links for pieces.", v.Served.Links)
	m.gauge("origin_problems", "Problems with the origin's disk, its catalogue, the other origins or its callers' keys.", len(v.Health.Problems))
	m.gauge("farm_due_keys", "Keys of this origin, its hosts, its callers and the witnesses that will soon expire.", len(v.Health.DueKeys))
	m.gauge("origin_disk_free_bytes", "Free space on the store's disk.", v.Health.FreeBytes)
	m.gauge("origin_store_bytes", "Space that the store's pieces take.", v.Health.StoreBytes)
	m.gauge("origin_lacking_images", "Images that the origin has yet to copy from another.", v.Health.Lacking)
	m.gauge("origin_copy_lag_seconds", "The age of the oldest image that it has yet to copy.", v.Health.CopyLag.Seconds())
	if v.Health.IsWitness { // its zeros would win every minimum over the members
		return
	}
	m.traffic("farm", v.Total.FromPeers, v.Total.FromOrigins, v.Total.Reads, v.Total.FailedWrites)
	m.inProgress("farm", v.Counts.Waiting, v.Counts.WaitingFor)
	age := func(event time.Time) float64 {
		if event.IsZero() {
			return math.Inf(1)
		}
		return v.Taken.Sub(event).Seconds()
	}
	m.gauge("farm_slow_read_age_seconds", "The time since a guest's read last took over 2 s.", age(v.LastSlowRead))
	m.gauge("farm_failure_age_seconds", "The time since a guest's read or write last failed.", age(v.LastFailure))
	m.gauge("farm_pause_age_seconds", "The time since a node last woke from a pause of over 2 s, in which it could time no read.", age(v.LastPause))
	c := v.Counts
	for state, count := range map[string]int{"ok": c.Up - c.Slow - c.Unreachable - c.Faulty, "slow": c.Slow, "unreachable": c.Unreachable,
		"faulty": c.Faulty, "missing": c.Missing, "drained": c.Drained} {
		m.gauge("farm_hosts", "Hosts that the origin knows.", count, label("state", state))
	}
	m.gauge("farm_vms", "VMs on hosts that are up.", v.Counts.VMs)
	m.gauge("farm_booting_vms", "VMs that are booting.", v.Counts.Booting)
	recent := v.Images[:min(len(v.Images), dashboard.RecentImages)]
	for _, image := range recent {
		if slowest := image.Latest().Slowest; len(slowest) > 0 {
			m.gauge("farm_slowest_boot_seconds", "The slowest boot in a recent image's latest storm.",
				slowest[0].Boot.Seconds(), label("image", image.Name))
		}
	}
	for _, image := range recent {
		if image.Release != nil {
			m.gauge("farm_whole_wait_seconds", "The time from the start of a recent image's publish to the last of its first boots.",
				image.Release.Wait.Seconds(), label("image", image.Name))
		}
	}
}
