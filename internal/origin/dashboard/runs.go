package dashboard

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// stormGap is the time with no boot of an image that parts two storms. It exceeds the second by which reports lag.
	stormGap = 3 * time.Second
	// A scheduler may spread a storm over two minutes. Boots that go on beginning for over longestStorm, with no pause of flowGap,
	// are a steady flow.
	longestStorm = 150 * time.Second
	flowGap      = 30 * time.Second
	// flowPeriod is how much of a flow is summed up at a time.
	flowPeriod = 2 * time.Minute
	// A storm within a flow is some adjacent beats, in each of which burstFactor times as many boots begin as in the median one, and
	// burstExtra more. Jobs that arrive at random do that in under one beat of 100,000, at any rate.
	beat        = 5 * time.Second
	burstFactor = 3
	burstExtra  = 8
)

// run is some VMs of one image that belong together. They keep the order in which they were given.
type run struct {
	began  time.Time
	vms    []*VM
	steady bool // it is a period of a flow
}

// arrivals returns the time from the first attach to the last.
func (r run) arrivals() time.Duration {
	last := slices.MaxFunc(r.vms, func(a, b *VM) int { return cmp.Compare(a.began, b.began) })
	return time.Unix(0, last.began).Sub(r.began)
}

// stormRuns parts VMs into storms and periods of flows, the earliest first.
func stormRuns(vms []*VM) (runs []run) {
	for _, busy := range runsOf(vms, flowGap) {
		if busy.arrivals() > longestStorm {
			runs = append(runs, busy.cutFlow()...)
		} else {
			runs = append(runs, runsOf(busy.vms, stormGap)...)
		}
	}
	return runs
}

// cutFlow takes the storms out of a flow, and cuts the rest into periods. The cuts go by the clock, so they stay put as VMs are forgotten.
func (r run) cutFlow() []run {
	beatOf := func(vm *VM) int64 { return vm.began / int64(beat) }
	counts := map[int64]int{} // a host's wrong date can make the beats between them countless
	for _, vm := range r.vms {
		counts[beatOf(vm)]++
	}
	empty := min(int(r.arrivals()/beat)+1-len(counts), len(counts)+1) // more would not move the median
	burst := burstFactor*median(slices.AppendSeq(make([]int, max(0, empty)), maps.Values(counts))) + burstExtra
	stormOf := map[int64]int64{} // a negative number that a storm's beats share
	for i, at := range slices.Sorted(maps.Keys(counts)) {
		if counts[at] >= burst {
			stormOf[at] = cmp.Or(stormOf[at-1], int64(-1-i))
		}
	}
	var runs []run
	places := map[int64]int{}
	for _, vm := range r.vms {
		key, began := cmp.Or(stormOf[beatOf(vm)], vm.began/int64(flowPeriod)), time.Unix(0, vm.began)
		i, known := places[key]
		if !known {
			i, places[key] = len(runs), len(runs)
			runs = append(runs, run{began: began, steady: stormOf[beatOf(vm)] == 0})
		}
		runs[i].vms = append(runs[i].vms, vm)
		if began.Before(runs[i].began) {
			runs[i].began = began
		}
	}
	slices.SortFunc(runs, func(a, b run) int { return a.began.Compare(b.began) })
	return runs
}

// median returns the lower of two middle values, or zero for none.
func median[T cmp.Ordered](values []T) (middle T) {
	if len(values) == 0 {
		return middle
	}
	return slices.Sorted(slices.Values(values))[(len(values)-1)/2]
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
