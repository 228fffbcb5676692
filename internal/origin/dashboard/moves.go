package dashboard

import (
	"slices"

	"swarmboot/internal/origin/originapi"
)

// followMoves makes one of a disk that was last seen on a host that is gone, and is now reported from another address. It needs w.mu.
func (w *Watcher) followMoves() {
	left, orphans := map[vmKey]*host{}, map[vmKey]*VM{}
	for _, h := range w.hosts {
		if h.Down {
			for _, disk := range h.Report.VMs {
				left[keyOf(disk)] = h
			}
		}
	}
	for _, vm := range w.ended {
		if vm.orphaned {
			orphans[keyOf(vm.VM)] = vm
		}
	}
	if len(left)+len(orphans) == 0 {
		return
	}
	for _, h := range w.hosts {
		for _, disk := range slices.Concat(h.Report.VMs, h.Report.Detached) {
			if h.Down || disk.Attached.IsZero() { // a disk with no record has only its name
				continue
			}
			key := keyOf(disk)
			if from := left[key]; from != nil {
				h.vms[key].inherit(from.release(key))
			} else if orphan := orphans[key]; orphan != nil {
				w.ended = slices.DeleteFunc(w.ended, func(vm *VM) bool { return vm == orphan })
				h.vms[key].inherit(orphan)
			}
			delete(left, key)
			delete(orphans, key)
		}
	}
}

// release takes a disk off a host, and returns its VM, or nil if it was kept.
func (h *host) release(key vmKey) *VM {
	vm := h.vms[key]
	delete(h.vms, key)
	h.Report.VMs = slices.DeleteFunc(slices.Clone(h.Report.VMs), func(disk originapi.VM) bool { return keyOf(disk) == key })
	return vm
}

// inherit adds the figures that a VM had at its former address. Either may be nil.
func (vm *VM) inherit(former *VM) {
	if vm == nil || former == nil {
		return
	}
	before := *former // views may share it
	before.restarted()
	vm.began, vm.carried = before.began, before.carried
	vm.FromPeers, vm.FromOrigins = vm.FromPeers+before.FromPeers, vm.FromOrigins+before.FromOrigins
	vm.update(vm.VM)
}
