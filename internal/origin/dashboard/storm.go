package dashboard

import (
	"cmp"
	"slices"
	"time"
)

const (
	// stormGap is the time with no boot of an image that parts two storms. It exceeds the second by which reports lag.
	stormGap  = 3 * time.Second
	maxStorms = 5
)

// Storm is a run of one image's boots with no gap between them.
type Storm struct {
	Began time.Time `json:"began"`
	Tally
}

// Tally sums some VMs.
type Tally struct {
	Guests       int           `json:"guests"` // attached, whether or not they read
	Boots        int           `json:"boots"`  // those in progress included
	Booting      int           `json:"booting"`
	Booted       int           `json:"booted"`
	CutShort     int           `json:"cut_short"`
	HostMissing  int           `json:"host_missing"`   // their hosts went missing during their boots, which may yet go on
	HeldUp       int           `json:"held_up"`        // their attaches took over 2 s
	MedianBoot   time.Duration `json:"median_boot_ns"` // of those that are booting or booted, or 0
	Reads        int64         `json:"reads"`
	SlowReads    int64         `json:"slow_reads"`
	FailedReads  int64         `json:"failed_reads"`
	FailedWrites int64         `json:"failed_writes"`
	FromPeers    int64         `json:"from_peers"`
	FromOrigins  int64         `json:"from_origins"`
	Slowest      []VM          `json:"slowest"` // at most maxSlowest
	// Partial means that the origin may have forgotten some of the VMs, so the slowest boot may have been slower.
	Partial bool `json:"partial,omitempty"`
}

// tally takes VMs with the slowest boot first.
func tally(vms []*VM) Tally {
	t := Tally{Guests: len(vms), Slowest: []VM{}}
	var timed []time.Duration // the others' clocks have stopped early, so they would make the storm look fast
	for _, vm := range vms {
		if vm.Boot > 0 {
			t.Boots++
		}
		if vm.Boot > 0 && t.Boots <= maxSlowest {
			t.Slowest = append(t.Slowest, *vm)
		}
		switch {
		case vm.inProgress():
			t.Booting++
		case vm.stranded():
			t.HostMissing++
		case vm.Booting || vm.Interrupted:
			t.CutShort++
		case vm.Boot > 0:
			t.Booted++
		}
		if vm.Boot > 0 && (vm.inProgress() || !vm.Booting && !vm.Interrupted) {
			timed = append(timed, vm.Boot)
		}
		if vm.heldUp() {
			t.HeldUp++
		}
		t.Reads += vm.Reads
		t.SlowReads += vm.SlowReads
		t.FailedReads += vm.FailedReads
		t.FailedWrites += vm.FailedWrites
		t.FromPeers += vm.FromPeers
		t.FromOrigins += vm.FromOrigins
	}
	if len(timed) > 0 {
		t.MedianBoot = timed[len(timed)/2]
	}
	return t
}

// Unfinished counts the boots that were not seen to finish, and are not seen to go on.
func (t Tally) Unfinished() int { return t.CutShort + t.HostMissing }

// Median spells the median boot.
func (t Tally) Median() string {
	if t.MedianBoot == 0 {
		return "-"
	}
	return Span(t.MedianBoot)
}

// storms takes an image's VMs with the slowest boot first, and returns the latest storm first. VMs that never read make no storm.
// Boots that ended before wholeSince may be missing.
func storms(vms []*VM, wholeSince time.Time) []Storm {
	all := []Storm{}
	for _, run := range slices.Backward(runsOf(vms, stormGap)) {
		if run.vms[0].Boot > 0 && len(all) < maxStorms {
			storm := Storm{run.began, tally(run.vms)}
			storm.Partial = run.began.Before(wholeSince.Add(stormGap))
			all = append(all, storm)
		}
	}
	return all
}

// run is some VMs whose boots follow each other with no gap.
type run struct {
	began time.Time
	vms   []*VM
}

// runsOf parts VMs wherever none was booting for so long. It returns the earliest run first, and keeps the VMs' order in each.
func runsOf(vms []*VM, gap time.Duration) []run {
	type span struct{ from, to int64 }
	spans := make([]span, len(vms))
	for i, vm := range vms {
		spans[i] = span{vm.began, vm.began + int64(vm.Boot+gap)}
	}
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	var starts []int64
	var runs []run
	var end int64
	for i, s := range spans {
		if i == 0 || s.from > end {
			starts, runs, end = append(starts, s.from), append(runs, run{began: time.Unix(0, s.from)}), s.to
		}
		end = max(end, s.to)
	}
	for _, vm := range vms {
		next, _ := slices.BinarySearch(starts, vm.began+1)
		runs[next-1].vms = append(runs[next-1].vms, vm)
	}
	return runs
}
