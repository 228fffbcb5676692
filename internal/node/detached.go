package node

import (
	"slices"
	"sync"
	"time"

	"swarmboot/internal/origin/originapi"
)

// detachedLife is how long reports repeat a detached VM's last figures: an origin looks only at the latest report.
const detachedLife = 10 * time.Second

type detachedVMs struct {
	mu  sync.Mutex
	vms []originapi.VM // oldest first
	at  []time.Time    // parallels vms
}

func (d *detachedVMs) add(vm originapi.VM) {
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
