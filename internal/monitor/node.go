package monitor

import (
	"context"
	"errors"
	"strings"
	"time"

	"swarmboot/internal/node/nodeapi"
)

// Node describes a node through its status.
func Node(status func(context.Context) (nodeapi.Status, error)) Daemon {
	return Daemon{
		defaultAddr: "127.0.0.1:7481",
		metrics: func(ctx context.Context, m *metrics) error {
			s, err := status(ctx)
			nodeMetrics(m, s)
			return err
		},
		ready: func(ctx context.Context) error {
			s, err := status(ctx)
			if s.Drain != "" {
				return errors.New("the host is " + string(s.Drain))
			}
			if len(s.Problems) > 0 {
				return errors.New(strings.Join(s.Problems, "\n"))
			}
			return err
		},
	}
}

func nodeMetrics(m *metrics, s nodeapi.Status) {
	m.gauge("node_info", "The node's version.", 1, label("version", s.Version))
	m.traffic("node", s.FromPeers, s.FromOrigins, s.Reads, s.FailedWrites)
	m.gauge("node_last_pause_seconds", "The length of the node's last pause of over 2 s, in which it could time no read, or 0.", s.Pause.Length().Seconds())
	m.gauge("node_problems", "Reasons, other than a drain, for which the node is not ready.", len(s.Problems))
	m.gauge("node_disk_free_bytes", "Free space on the data folder's disk.", s.FreeBytes)
	m.gauge("node_guest_free_bytes", "Space left for guests' writes, with what the cache would give up.", s.GuestBytes)
	m.counter("node_cross_rack_bytes_total", "Bytes received from peers in other racks.", s.FromOtherRacks)
	m.counter("node_sent_bytes_total", "Bytes of pieces sent to peers.", s.Sent)
	m.gauge("node_origins", "Origins that the node is checked in with.", len(s.Origins))
	m.gauge("node_members", "Hosts known to be up, this one included.", s.Members)
	m.gauge("node_links", "Links that the node has dialled.", s.Links)
	m.gauge("node_suspects", "Neighbours that are slow, unreachable or shunned.", len(s.Suspects))
	m.gauge("node_cache_bytes", "Bytes of pieces in the cache.", s.Cache.Bytes)
	m.gauge("node_cache_limit_bytes", "The most that the cache keeps of pieces.", s.Cache.Limit)
	m.gauge("node_decoded_bytes", "Memory that holds decoded pieces.", s.Decoded.Bytes)
	m.gauge("node_decoded_limit_bytes", "The most that decoded pieces may hold now.", s.Decoded.Limit)
	m.counter("node_cache_damaged_total", "Cached pieces or records that failed a check.", s.Cache.Damaged)
	m.counter("node_cache_evicted_total", "Pieces removed to make room.", s.Cache.Evicted)
	m.counter("node_cache_write_errors_total", "Failed writes and syncs of the cache.", s.Cache.WriteErrors)
	if !s.Key.Expires.IsZero() {
		m.gauge("node_key_expiry_timestamp_seconds", "When the node's key expires.", s.Key.Expires.Unix())
	}
	var overlays int64
	var waiting int
	var longest time.Duration
	disks := map[string]int{"refused": 0, "kept": 0, "booting": 0, "attached": 0}
	for _, disk := range s.VMs {
		overlays += disk.OverlayBytes
		waiting, longest = waiting+disk.Activity.Waiting, max(longest, disk.Activity.WaitingFor)
		switch {
		case disk.Refused != "":
			disks["refused"]++
		case disk.Kept:
			disks["kept"]++
		case disk.Activity.Booting:
			disks["booting"]++
		default:
			disks["attached"]++
		}
	}
	m.inProgress("node", waiting, longest)
	m.gauge("node_overlay_bytes", "Disk space that guests' writes take.", overlays)
	for state, count := range disks {
		m.gauge("node_disks", "VMs' disks.", count, label("state", state))
	}
}
