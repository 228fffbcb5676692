package node

import (
	"slices"
	"sync"
	"time"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/originapi"
)

// detachedLife is how long reports repeat a detached VM's last figures: an origin looks only at the latest report.
const detachedLife = 10 * time.Second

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

type detachedVMs struct {
	mu  sync.Mutex
	vms []originapi.VM // oldest first
	at  []time.Time    // parallels vms
}

func (d *detachedVMs) add(vm originapi.VM, outcome originapi.Outcome) {
	vm.Outcome = outcome
	d.mu.Lock()
	defer d.mu.Unlock()
	d.vms, d.at = append(d.vms, vm), append(d.at, time.Now())
	d.trim()
}

func (d *detachedVMs) list() []originapi.VM {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.trim()
	return slices.Clone(d.vms)
}

func (d *detachedVMs) trim() {
	for len(d.vms) > maxVMs || len(d.vms) > 0 && time.Since(d.at[0]) > detachedLife {
		d.vms, d.at = d.vms[1:], d.at[1:]
	}
}
