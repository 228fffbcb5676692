package dashboard

import (
	"slices"
	"time"

	"swarmboot/internal/origin/catalog"
)

const maxStorms = 5

// Storm is a run of one image's boots with no gap between them, or a period of a steady flow of them.
type Storm struct {
	Account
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
func storms(image catalog.Listing, vms []*VM, wholeSince time.Time) (all []Storm) {
	whole := !image.Published.Before(wholeSince)
	runs := slices.DeleteFunc(stormRuns(vms), func(r run) bool { return r.vms[0].Boot <= 0 })
	first := slices.IndexFunc(runs, func(r run) bool { return !r.steady })
	for i, run := range slices.Backward(runs) {
		storm := Storm{Tally: tally(run.vms), Account: accountOf(image, run)}
		storm.Partial = !whole && run.began.Before(wholeSince.Add(stormGap))
		if whole && i == first && run.began.Sub(image.Published) < releaseGap {
			storm.Split.Publish, storm.Time = image.Publishing, storm.Time+image.Publishing
		}
		all = append(all, storm)
	}
	return all
}

// settled reports whether the storm's figures are whole, and its slowest boot was seen to finish.
func (s Storm) settled() bool { return s.Booting == 0 && !s.Partial && !s.Unsettled }
