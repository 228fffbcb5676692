package disks

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"time"

	"swarmboot/internal/node/memory"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/vfs"
)

const saveTimeout = time.Second

// endingAs returns a copy of the VM that tells the origins why it went, if it is withdrawn.
func (v *vm) endingAs(outcome originapi.Outcome) *vm {
	ending := *v
	ending.outcome = outcome
	return &ending
}

func outcomeOf(d nodeapi.Detach, inUse bool) originapi.Outcome {
	switch {
	case d.Outcome == nodeapi.JobPassed:
		return originapi.JobPassed
	case d.Outcome != "":
		return originapi.JobFailed
	case d.Force && inUse:
		return originapi.Forced
	default:
		return ""
	}
}

// DetachedVMs has the last figures of the latest VMs to go, until every origin has heard them.
type DetachedVMs struct {
	origins []string
	saved   *records.Hint[unheardVMs]
}

// Detached returns the figures of the VMs that have gone.
func (t *Table) Detached() *DetachedVMs { return t.detached }

type unheardVMs struct {
	VMs   []originapi.VM       `json:"vms"`   // oldest first
	Heard map[string]time.Time `json:"heard"` // by origin; that origin has heard of all the VMs withdrawn before this time
	// GivenUp has the IDs of the latest disks that were kept while their jobs ran on. No origin hears of those.
	GivenUp []string `json:"given_up,omitempty"`
}

func openDetached(path string, origins []string, log *slog.Logger) *DetachedVMs {
	return &DetachedVMs{origins, records.OpenHint[unheardVMs](vfs.OS, path, log)}
}

func (d *DetachedVMs) add(vm originapi.VM, outcome originapi.Outcome) {
	d.saved.Update(func(u unheardVMs) unheardVMs {
		vm.Outcome, vm.Withdrawn = outcome, time.Now()
		u.VMs = latest(u.VMs, vm)
		return u
	})
}

func (d *DetachedVMs) addGivenUp(id string) {
	d.saved.Update(func(u unheardVMs) unheardVMs {
		u.GivenUp = latest(u.GivenUp, id)
		return u
	})
}

// latest appends to a copy of a list, and drops the oldest beyond memory.MostDisks.
func latest[T any](list []T, next T) []T {
	return append(slices.Clip(list[max(0, len(list)+1-memory.MostDisks):]), next)
}

// save writes the figures now, so that they survive a kill of the node. It waits at most saveTimeout for a slow disk.
func (d *DetachedVMs) save() {
	saved := make(chan struct{})
	go func() {
		defer close(saved)
		d.saved.Flush()
	}()
	select {
	case <-saved:
	case <-time.After(saveTimeout):
	}
}

// List returns the figures, oldest first.
func (d *DetachedVMs) List() []originapi.VM { return d.saved.Get().VMs }

// HeardBy implements originclient.HeardTimes.
func (d *DetachedVMs) HeardBy(origin string) time.Time {
	if heard := d.saved.Get().Heard[origin]; !heard.After(time.Now()) { // the clock may have been set back
		return heard
	}
	return time.Time{}
}

// NoteHeard implements originclient.HeardTimes.
func (d *DetachedVMs) NoteHeard(origin string, before time.Time) {
	was := d.HeardBy(origin)
	// The time names the last such VM, so that a restarted origin can tell whether it still has that one.
	upTo := was
	for _, vm := range d.List() {
		if !vm.Withdrawn.Before(upTo) && vm.Withdrawn.Before(before) {
			upTo = vm.Withdrawn.Add(time.Nanosecond)
		}
	}
	if upTo.Equal(was) {
		return // an idle node writes nothing
	}
	d.saved.Update(func(u unheardVMs) unheardVMs {
		heard := map[string]time.Time{origin: upTo}
		for _, other := range d.origins {
			heard[other] = cmp.Or(heard[other], u.Heard[other])
		}
		byAll := slices.MinFunc(slices.Collect(maps.Values(heard)), time.Time.Compare)
		u.VMs, u.Heard = slices.DeleteFunc(slices.Clone(u.VMs), func(vm originapi.VM) bool { return vm.Withdrawn.Before(byAll) }), heard
		return u
	})
}
