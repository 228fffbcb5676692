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
	MedianBoot   time.Duration `json:"median_boot_ns"`
	Reads        int64         `json:"reads"`
	SlowReads    int64         `json:"slow_reads"`
	FailedReads  int64         `json:"failed_reads"`
	FailedWrites int64         `json:"failed_writes"`
	FromPeers    int64         `json:"from_peers"`
	FromOrigins  int64         `json:"from_origins"`
	Slowest      []VM          `json:"slowest"` // at most maxSlowest
}

// tally takes VMs with the slowest boot first.
func tally(vms []*VM) Tally {
	t := Tally{Guests: len(vms), Slowest: []VM{}}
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
		case vm.Booting || vm.Interrupted:
			t.CutShort++
		case vm.Boot > 0:
			t.Booted++
		}
		t.Reads += vm.Reads
		t.SlowReads += vm.SlowReads
		t.FailedReads += vm.FailedReads
		t.FailedWrites += vm.FailedWrites
		t.FromPeers += vm.FromPeers
		t.FromOrigins += vm.FromOrigins
	}
	if t.Boots > 0 {
		t.MedianBoot = vms[t.Boots/2].Boot
	}
	return t
}

// storms takes an image's VMs with the slowest boot first, and returns the latest storm first. VMs that never read make no storm.
func storms(vms []*VM) []Storm {
	type span struct{ from, to int64 }
	spans := make([]span, len(vms))
	for i, vm := range vms {
		spans[i] = span{vm.began, vm.began + int64(vm.Boot+stormGap)}
	}
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	var starts []int64
	var end int64
	for i, s := range spans {
		if i == 0 || s.from > end {
			starts, end = append(starts, s.from), s.to
		}
		end = max(end, s.to)
	}
	members := make([][]*VM, len(starts))
	for _, vm := range vms {
		next, _ := slices.BinarySearch(starts, vm.began+1)
		members[next-1] = append(members[next-1], vm)
	}
	all := []Storm{}
	for i, vms := range slices.Backward(members) {
		if vms[0].Boot > 0 && len(all) < maxStorms {
			all = append(all, Storm{time.Unix(0, starts[i]), tally(vms)})
		}
	}
	return all
}
