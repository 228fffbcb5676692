package originclient

import (
	"slices"
	"time"

	"swarmboot/internal/origin/originapi"
)

// repeats is for how many periods a check-in must last after a report for that to count as heard. An origin looks only at the
// latest report, and a check-in that has gone silent ends sooner than this.
const repeats = 10

// HeardTimes keeps, over a host's restarts, the time before which each origin has heard of all its detached VMs.
type HeardTimes interface {
	HeardBy(origin string) time.Time
	NoteHeard(origin string, before time.Time)
}

// heardReports knows which counts and detached VMs one origin has heard of. It counts periods, since no time passes for a paused host's check-in.
type heardReports struct {
	heard    time.Time        // of all that were withdrawn before it
	onHeard  func(time.Time)  // may be nil
	periods  []time.Time      // when the check-in's latest ones began
	detached time.Time        // see Report.ToldDetached
	sent     originapi.Totals // in the latest report
	before   originapi.Totals // sent, when the check-in began
}

// checkedIn begins a check-in, which vouches for nothing that was sent on the last.
func (r *heardReports) checkedIn() { r.periods, r.before = nil, r.sent }

// tick begins a period, in which a report is sent.
func (r *heardReports) tick() {
	r.periods = append(r.periods, time.Now())
	if len(r.periods) > repeats {
		r.heard, r.periods = r.periods[0], r.periods[1:]
		if r.onHeard != nil {
			r.onHeard(r.heard)
		}
	}
}

// unheard leaves out of a report what the origin need not hear again, and says where its counts are new.
func (r *heardReports) unheard(report originapi.Report) originapi.Report {
	report.Told, report.ToldDetached = new(r.before), r.detached
	if first := slices.IndexFunc(report.Detached, func(vm originapi.VM) bool { return !vm.Withdrawn.Before(r.heard) }); first >= 0 {
		report.Detached = report.Detached[first:]
	} else {
		report.Detached = nil
	}
	return report
}
