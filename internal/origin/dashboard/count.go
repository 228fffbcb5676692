package dashboard

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"swarmboot/internal/origin/originapi"
)

// count adds what a report has that the host's last one had not.
func (w *Watcher) count(h *host, report originapi.Report, at time.Time) {
	news := sampleOf(report)
	restarted := !report.Started.Equal(h.Report.Started)
	if restarted { // and so have its VMs' counts
		for key, vm := range h.vms {
			if !slices.ContainsFunc(report.Detached, func(last originapi.VM) bool { return wentEarlier(last, report) && keyOf(last) == key }) {
				vm.restarted()
			}
		}
	}
	first, older := h.Reported.IsZero(), report.Started.Before(w.started)
	if !report.Dated.IsZero() {
		h.lags = appendBounded(h.lags, at.Sub(report.Dated), maxLags)
	}
	if first && !h.knowsLastTold(report.ToldDetached) {
		w.noteForgotten(h.onOwnClock(report.ToldDetached))
	}
	if first && older {
		h.Report.Pause = report.Pause // it may be long past
	}
	switch {
	case first && report.Told != nil:
		news = news.Plus(-1, Sample(*report.Told))
	case first && older:
		news = Sample{} // it happened at some unknown time
	case !restarted:
		news = news.Plus(-1, sampleOf(h.Report))
	}
	if first || !slices.EqualFunc(h.Report.VMs, report.VMs, sameDisk) {
		h.disksAsOf = at
	}
	w.total = w.total.Plus(1, news)
	h.fromPeers, h.fromOrigins = h.fromPeers+news.FromPeers, h.fromOrigins+news.FromOrigins
	if news.Reads.Slow() > 0 {
		h.SlowRead = at
	}
	if report.Pause.To.After(h.Report.Pause.To) {
		h.Paused, h.PausedFor = at, report.Pause.Length()
	}
	if news.Reads.Failed+news.FailedWrites > 0 {
		h.Failed, h.Failure = at, failureIn(report)
	}
	backdate(&h.SlowRead, at, report.Age(report.SlowRead))
	backdate(&h.Paused, at, report.Age(report.Pause.To))
	backdate(&h.Failed, at, report.Age(report.Failed))
	// Pieces belong to no one VM, so the VMs that were busy share the host's bytes.
	busy := w.updateVMs(h, report, at)
	for _, vm := range busy {
		vm.FromPeers += news.FromPeers / int64(len(busy))
		vm.FromOrigins += news.FromOrigins / int64(len(busy))
	}
}

// onOwnClock converts a time from the host's clock to the origin's. It goes by the promptest of the latest reports, since any one of
// them may have lain in the socket of a paused origin.
func (h *host) onOwnClock(t time.Time) time.Time {
	if t.IsZero() || len(h.lags) == 0 {
		return t
	}
	return t.Add(slices.Min(h.lags))
}

// backdate moves an event back to the age that a report gives it. Every report does so, since an earlier one may have lain in the
// socket of a paused origin.
func backdate(event *time.Time, at time.Time, age time.Duration) {
	if was := at.Add(-age); event.Sub(was) > Period {
		*event = was
	}
}

// updateVMs returns the VMs that were new, booting or reading since the last report.
func (w *Watcher) updateVMs(h *host, report originapi.Report, at time.Time) (busy []*VM) {
	reported, detached := report.VMs, report.Detached
	newVM := func(vm originapi.VM) *VM {
		began := h.onOwnClock(vm.Since())
		if began.IsZero() || began.After(at) {
			began = at
		}
		return &VM{Host: h.Addr, Hostname: report.Hostname, Site: h.Site, Rack: h.Rack, began: began.UnixNano()}
	}
	gone := map[vmKey]*VM{}
	maps.Copy(gone, h.vms)
	h.vms = make(map[vmKey]*VM, len(reported))
	for _, now := range reported {
		if now.Kept {
			continue
		}
		key := keyOf(now)
		vm, known := gone[key]
		if !known {
			vm = newVM(now)
		}
		if vm.update(now) || !known || now.Booting {
			busy = append(busy, vm)
		}
		if now.Booting { // Every report so far may have been late.
			vm.began = min(vm.began, at.Add(-report.Age(now.Since())).UnixNano())
		}
		h.vms[key] = vm
		delete(gone, key)
	}
	before := h.detached
	h.detached = make(map[vmKey]*VM, len(detached))
	for _, last := range detached {
		key := keyOf(last)
		vm := before[key]
		if vm == nil && wentEarlier(last, report) { // its host may not have saved that we had heard
			vm = w.endedOn(h, key)
		}
		if vm == nil && h.vms[key] == nil {
			vm = cmp.Or(gone[key], newVM(last))
			read := vm.update(last)
			vm.detached()
			vm.EndedAt = at
			if (read || last.Booting) && !vm.Booting {
				busy = append(busy, vm)
			}
			gone[key] = vm
		}
		if vm != nil {
			vm = w.backdateEnd(vm, at, report.Age(last.Withdrawn))
		}
		h.detached[key] = vm
	}
	for _, vm := range gone {
		if vm.Booting || vm.Reads == 0 && vm.Boot == 0 {
			busy = append(busy, vm)
		}
	}
	w.end(gone)
	return busy
}

// backdateEnd replaces a VM that is among the ended, since views read those without the lock.
func (w *Watcher) backdateEnd(vm *VM, at time.Time, age time.Duration) *VM {
	end := vm.EndedAt
	backdate(&end, at, age)
	if end.Equal(vm.EndedAt) {
		return vm
	}
	if i := slices.Index(w.ended, vm); i >= 0 {
		vm = new(*vm)
		w.ended[i] = vm
	}
	vm.EndedAt = end
	return vm
}

// wentEarlier reports whether a detached VM's figures are from an earlier run of its node.
func wentEarlier(last originapi.VM, report originapi.Report) bool {
	return !last.Withdrawn.IsZero() && last.Withdrawn.Before(report.Started)
}

func (w *Watcher) endedOn(h *host, key vmKey) *VM {
	if i := slices.IndexFunc(w.ended, func(vm *VM) bool { return vm.Host == h.Addr && keyOf(vm.VM) == key }); i >= 0 {
		return w.ended[i]
	}
	return nil
}

func sampleOf(report originapi.Report) Sample { return Sample(report.Totals()) }

// failureIn names the newest VM whose reads or writes have failed.
func failureIn(report originapi.Report) string {
	failure, newest := "a guest's read or write failed", time.Time{}
	for _, vm := range slices.Concat(report.VMs, report.Detached) {
		if vm.Failed() && !vm.Since().Before(newest) {
			failure, newest = fmt.Sprintf("VM %s had an I/O error (%s)", vm.Name, vm.Failure), vm.Since()
		}
	}
	return failure
}
