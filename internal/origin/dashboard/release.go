package dashboard

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// releaseGap is the time with no boot that ends a release's boots. A scheduler may spread them over this long.
const releaseGap = 2 * time.Minute

// WholeWait runs from the start of an image's publish to the end of the last of some boots.
type WholeWait struct {
	Wait time.Duration `json:"wait_ns"` // a lower bound if any boot was not seen to finish
	Last string        `json:"last"`    // the VM whose boot ended last
	Tally
}

// Release is an image's first boots, up to the first releaseGap.
type Release struct {
	WholeWait
	// The wait is the publish, then the time until the first attach, and then the boots.
	Publishing time.Duration `json:"publish_ns"`
	Idle       time.Duration `json:"idle_ns"`
	Sites      []SiteWait    `json:"sites,omitempty"` // if any of the hosts names its site
	Open       bool          `json:"open,omitempty"`  // a guest that starts now still counts
	// Steady means that jobs have kept arriving, so only the first storm counts, or with none the first guests.
	Steady bool `json:"steady,omitempty"`
}

// SiteWait is one site's part of a Release.
type SiteWait struct {
	Site string `json:"site"`
	WholeWait
}

// releaseOf takes an image's VMs with the slowest boot first. It returns nil if none has read.
func releaseOf(published time.Time, publishing time.Duration, vms []*VM) *Release {
	runs := runsOf(slices.DeleteFunc(slices.Clone(vms), func(vm *VM) bool { return vm.Boot <= 0 }), releaseGap)
	if len(runs) == 0 {
		return nil
	}
	first, start := runs[0], published.Add(-publishing)
	steady := first.arrivals() > longestStorm
	if steady {
		first = first.opening()
	}
	release := &Release{WholeWait: waitSince(start, first.vms), Publishing: publishing, Idle: max(0, first.began.Sub(published)), Steady: steady}
	release.Open = !steady && time.Since(start.Add(release.Wait)) < releaseGap
	bySite := map[string][]*VM{}
	for _, vm := range first.vms {
		bySite[vm.Site] = append(bySite[vm.Site], vm)
	}
	for _, site := range namedSites(bySite) {
		release.Sites = append(release.Sites, SiteWait{site, waitSince(start, bySite[site])})
	}
	return release
}

// opening is what counts toward the whole wait if jobs never stop arriving: the boots up to the end of the first storm, if that came soon,
// and otherwise those that began with the very first.
func (r run) opening() run {
	until := r.began.Add(beat)
	for _, part := range r.cutFlow() {
		if !part.steady && part.began.Sub(r.began) < longestStorm {
			until = part.began.Add(part.arrivals())
			break
		}
	}
	return run{began: r.began, vms: slices.DeleteFunc(slices.Clone(r.vms), func(vm *VM) bool { return vm.began > until.UnixNano() })}
}

// namedSites returns a map's sites in order, or none for a farm that has no sites.
func namedSites[T any](bySite map[string]T) []string {
	sites := slices.SortedFunc(maps.Keys(bySite), naturally)
	if slices.Equal(sites, []string{""}) {
		return nil
	}
	return sites
}

func waitSince(start time.Time, vms []*VM) WholeWait {
	last := slices.MaxFunc(vms, func(a, b *VM) int { return a.bootEnd().Compare(b.bootEnd()) })
	wait := WholeWait{max(0, last.bootEnd().Sub(start)), last.Name, tally(vms)}
	wait.Slowest = wait.Slowest[:1]
	return wait
}

// Length spells the wait.
func (w WholeWait) Length() string { return atLeast(w.Booting+w.Unfinished() > 0, Span(w.Wait)) }

// Parts spells what the wait was made of.
func (r Release) Parts() string {
	return fmt.Sprintf("%s to publish, %s until the first attach, and %s of boots",
		Span(r.Publishing), Span(r.Idle), Span(max(0, r.Wait-r.Publishing-r.Idle)))
}
