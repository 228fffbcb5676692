package dashboard

import "time"

// Past is what an origin saves of the VMs that have ended, which their hosts will not report again.
type Past struct {
	Ended     []EndedVM     `json:"ended"`              // oldest first
	Forgotten time.Time     `json:"forgotten,omitzero"` // see noteForgotten
	Storms    []StormRecord `json:"storms,omitempty"`   // the latest first
}

// EndedVM is a VM, with what the watcher needs to place it in a storm.
type EndedVM struct {
	VM
	Began    int64 `json:"began_ns"`
	Orphaned bool  `json:"orphaned,omitempty"`
}

// Past returns what BeginRecall needs in the origin's next run.
func (w *Watcher) Past() Past {
	w.mu.Lock()
	defer w.mu.Unlock()
	past := Past{Forgotten: w.forgotten, Storms: w.records}
	for _, vm := range w.ended {
		if !vm.recalled {
			past.Ended = append(past.Ended, EndedVM{*vm, vm.began, vm.orphaned})
		}
	}
	return past
}

// recallPast needs w.mu.
func (w *Watcher) recallPast(past Past) {
	w.forgotten, w.records = past.Forgotten, past.Storms
	for _, saved := range past.Ended {
		vm := new(saved.VM)
		vm.began, vm.orphaned = saved.Began, saved.Orphaned
		w.ended = appendBounded(w.ended, vm, maxEnded)
	}
}

// knowsLastTold reports whether the watcher has the last VM that a host no longer reports, and so every earlier one.
// It goes by the VMs that the host had when it was listed, so it holds only for the host's first report.
func (h *host) knowsLastTold(told time.Time) bool {
	for _, vm := range h.detached {
		if !vm.recalled && told.Sub(vm.Withdrawn) <= time.Nanosecond {
			return true
		}
	}
	return false
}
