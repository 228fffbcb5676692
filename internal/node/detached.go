package node

import (
	"slices"
	"sync"
	"time"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/originapi"
)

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

// detachedVMs has the last figures of the latest VMs to go. Each origin is sent those that it has not heard.
type detachedVMs struct {
	mu  sync.Mutex
	vms []originapi.VM // oldest first. Reports share it, so no entry ever changes
}

func (d *detachedVMs) add(vm originapi.VM, outcome originapi.Outcome) {
	d.mu.Lock()
	defer d.mu.Unlock()
	vm.Outcome, vm.Withdrawn = outcome, time.Now()
	d.vms = append(d.vms[max(0, len(d.vms)+1-maxVMs):], vm)
}

func (d *detachedVMs) list() []originapi.VM {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clip(d.vms)
}
