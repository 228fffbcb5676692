package watch

import (
	"time"

	"swarmboot/internal/farm"
	"swarmboot/internal/piece"
	"swarmboot/internal/seed"
)

// View is the farm as one origin sees it. Counts run from that origin's start.
type View struct {
	Taken   time.Time  `json:"taken"`
	Started time.Time  `json:"started"`
	Served  seed.Stats `json:"served"` // by this origin alone
	Counts  Counts     `json:"counts"`
	Total   Sample     `json:"total"`
	Hosts   []Host     `json:"hosts"`          // by rack, then address
	Images  []Image    `json:"images"`         // the last attached first, at most maxImages
	Booting []VM       `json:"booting"`        // the longest first, at most maxListed
	Named   []VM       `json:"named"`          // those that the query named, the last attached first, at most maxListed
	Disks   Disks      `json:"disks,omitzero"` // if the query asked for them
	Samples []Sample   `json:"samples"`        // one each Period, oldest first
}

// Counts sizes the farm. A host is Up, Missing or Drained. One that is Up may be Slow.
type Counts struct {
	Up      int `json:"hosts_up"`
	Slow    int `json:"hosts_slow"`
	Missing int `json:"hosts_missing"`
	Drained int `json:"hosts_drained"` // whether they run or not
	VMs     int `json:"vms"`           // attached to hosts that are up
	Booting int `json:"booting"`
}

// Sample is what hosts reported over some time.
type Sample struct {
	FromPeers   int64      `json:"from_peers"`
	FromOrigins int64      `json:"from_origins"`
	Reads       farm.Reads `json:"reads"`
}

// Plus adds other, times sign.
func (s Sample) Plus(sign int64, other Sample) Sample {
	return Sample{s.FromPeers + sign*other.FromPeers, s.FromOrigins + sign*other.FromOrigins, s.Reads.Plus(sign, other.Reads)}
}

// State is the most pressing thing about a host.
type State string

// A host's states.
const (
	Missing  State = "missing"
	Slow     State = "slow"
	Drained  State = "drained"
	Draining State = "draining"
	Booting  State = "booting"
	Up       State = "up"
)

// Host is one host in a View.
type Host struct {
	Addr  string `json:"addr"`
	Name  string `json:"hostname"`
	Rack  string `json:"rack"`
	State State  `json:"state"`
	Why   string `json:"why,omitempty"` // set if and only if it is Missing or Slow
	VMs   int    `json:"vms"`
}

// Image sums the remembered VMs of one image.
type Image struct {
	Name         string        `json:"name"`
	Digest       piece.Name    `json:"digest"`
	LastAttached time.Time     `json:"last_attached"`
	Boots        int           `json:"boots"` // those in progress included
	Booting      int           `json:"booting"`
	MedianBoot   time.Duration `json:"median_boot_ns"`
	Reads        int64         `json:"reads"`
	SlowReads    int64         `json:"slow_reads"`
	FailedReads  int64         `json:"failed_reads"`
	FromPeers    int64         `json:"from_peers"`
	FromOrigins  int64         `json:"from_origins"`
	Slowest      []VM          `json:"slowest"` // at most maxSlowest
}

// VM is a guest's last report. If it has Ended while Booting, Boot is a lower bound.
type VM struct {
	farm.VM
	Host        string `json:"host"`
	HostMissing bool   `json:"host_missing,omitempty"`
	Ended       bool   `json:"ended,omitempty"` // detached, or its node restarted
	// Its share of what its host received while it was busy.
	FromPeers   int64 `json:"from_peers"`
	FromOrigins int64 `json:"from_origins"`
}

func (vm VM) inProgress() bool { return vm.Booting && !vm.Ended && !vm.HostMissing }

// Troubled lists the hosts that are missing or slow.
func (v View) Troubled() (hosts []Host) {
	for _, h := range v.Hosts {
		if h.Why != "" {
			hosts = append(hosts, h)
		}
	}
	return hosts
}

// Farm is the fullest of the origins' views, and what each origin says of itself.
type Farm struct {
	View
	SeenFrom string   `json:"seen_from"`
	Origins  []Origin `json:"origins"`
}

// Origin is one origin in a Farm.
type Origin struct {
	Addr    string `json:"addr"`
	Up      bool   `json:"up"` // if not, the rest is zero
	HostsUp int    `json:"hosts_up"`
	seed.Stats
}

// Merge takes the view with the most hosts up, and of those the one that goes back furthest.
// Every origin hears the same reports, so views are never summed.
func Merge(origins []string, views map[string]View) (f Farm) {
	for _, addr := range origins {
		v, up := views[addr]
		f.Origins = append(f.Origins, Origin{addr, up, v.Counts.Up, v.Served})
		fuller := v.Counts.Up > f.Counts.Up || v.Counts.Up == f.Counts.Up && v.Started.Before(f.Started)
		if up && (f.SeenFrom == "" || fuller) {
			f.View, f.SeenFrom = v, addr
		}
	}
	return f
}
