package dashboard

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/roster"
	"swarmboot/internal/swarm/grid"
)

// Memo is what an origin saves of a host, because the host cannot or will not say it again. For a healthy host it changes only with its disks and their boots.
type Memo struct {
	grid.Member                  // never Down
	Hostname     string          `json:"hostname,omitempty"`
	Started      time.Time       `json:"started,omitzero"` // its node
	DownSince    time.Time       `json:"down_since,omitzero"`
	DisksAsOf    time.Time       `json:"disks_as_of,omitzero"`
	StatedDrains map[string]bool `json:"stated_drains,omitempty"` // the last that FollowDrains took
	Incidents
	VMs   []MemoVM       `json:"vms,omitempty"`   // those that are booting, or have trouble to tell of
	Disks []originapi.VM `json:"disks,omitempty"` // all, with only their boots' figures while the host is up
}

// Incidents says when a host last had each kind of passing trouble.
type Incidents struct {
	SlowRead  time.Time     `json:"slow_read,omitzero"`
	Paused    time.Time     `json:"paused,omitzero"`
	PausedFor time.Duration `json:"paused_for,omitempty"`
	Failed    time.Time     `json:"failed,omitzero"` // a read or a write
	Failure   string        `json:"failure,omitempty"`
}

// MemoVM is a VM, with what the watcher needs to go on counting it.
type MemoVM struct {
	VM
	Carried carried `json:"carried,omitzero"`
}

// Memos lists the hosts by address.
func (w *Watcher) Memos() []Memo {
	w.mu.Lock()
	defer w.mu.Unlock()
	troubled := map[string][]MemoVM{}
	for _, vm := range endedInTrouble(w.ended) {
		troubled[vm.Host] = append(troubled[vm.Host], MemoVM{VM: *vm})
	}
	memos := make([]Memo, 0, len(w.hosts))
	for _, addr := range slices.Sorted(maps.Keys(w.hosts)) {
		h := w.hosts[addr]
		memo := Memo{Member: grid.Member{Addr: addr, Site: h.Site, Rack: h.Rack, Drain: h.Drain}, Hostname: h.Report.Hostname, Started: h.Report.Started,
			Incidents: h.Incidents, VMs: troubled[addr], DisksAsOf: h.disksAsOf, StatedDrains: h.statedDrains}
		if h.Down {
			memo.DownSince = h.Since
		}
		for _, disk := range h.Report.VMs {
			if !h.Down {
				disk = originapi.VM{Name: disk.Name, Image: disk.Image, Tag: disk.Tag, Digest: disk.Digest,
					Attached: disk.Attached, Resumed: disk.Resumed, Kept: disk.Kept, Refused: disk.Refused, Booting: disk.Booting, Boot: disk.Boot}
			}
			memo.Disks = append(memo.Disks, disk)
		}
		for _, vm := range h.vms {
			if vm.letDown() || vm.WaitNode > originapi.SlowRead || vm.Booting {
				memo.VMs = append(memo.VMs, MemoVM{*vm, vm.carried})
			}
		}
		slices.SortStableFunc(memo.VMs, func(a, b MemoVM) int { return cmp.Compare(a.Name, b.Name) })
		memos = append(memos, memo)
	}
	return memos
}

// BeginRecall holds up all other methods until recall has been given the last run's memos and past. It must come before Run and View.
// A host is listed only once it checks in, or is expected.
func (w *Watcher) BeginRecall() (recall func([]Memo, Past)) {
	w.mu.Lock()
	return func(memos []Memo, past Past) {
		defer w.mu.Unlock()
		w.recallPast(past)
		for _, memo := range memos {
			w.recalled[memo.Addr] = memo
		}
	}
}

// Expect lists a host as down, unless it has checked in.
func (w *Watcher) Expect(addr string, drained bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if addr != "" && w.hosts[addr] == nil {
		h := w.add(addr)
		if drained {
			h.Drain = grid.Drained
		}
	}
}

// FollowDrains takes what the hosts' statements say, by address and ID, whichever origin they told. Only a change counts: a host
// that is installed anew leaves its old ID behind.
func (w *Watcher) FollowDrains(stated map[string]map[string]bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for addr, byID := range stated {
		if h := w.hosts[addr]; h != nil && !maps.Equal(h.statedDrains, byID) {
			h.followDrains(byID)
		}
	}
}

func (h *host) followDrains(stated map[string]bool) {
	taken := maps.Clone(stated)
	for _, drained := range []bool{true, false} { // if its IDs differ, it counts as in service, and so is missed
		for id := range stated {
			switch was, known := h.statedDrains[id]; {
			case stated[id] != drained, h.statedDrains == nil, known && was == drained, drained == (h.Drain == grid.Drained):
			case h.Down && drained:
				h.Drain = grid.Drained
			case h.Down:
				h.Drain = ""
			case known: // it will say so itself, or turn out to be down
				taken[id] = was
			}
		}
	}
	h.statedDrains = taken
}

// add lists a host as down, with whatever is recalled of it. It needs w.mu.
func (w *Watcher) add(addr string) *host {
	memo, recalled := w.recalled[addr]
	delete(w.recalled, addr)
	since := cmp.Or(memo.DownSince, w.started)
	if !recalled {
		since = time.Now()
	}
	h := &host{Host: roster.Host{Member: memo.Member, Since: since}, Incidents: memo.Incidents, vms: map[vmKey]*VM{}, detached: map[vmKey]*VM{}}
	h.Addr, h.Down, h.Report.Hostname, h.Report.Started, h.Report.VMs = addr, true, memo.Hostname, memo.Started, memo.Disks
	if recalled {
		h.unheardSince = since
	}
	h.disksAsOf, h.statedDrains = memo.DisksAsOf, memo.StatedDrains
	for _, vm := range w.ended { // which the host may report once more
		if vm.Host == addr && !vm.orphaned {
			h.detached[keyOf(vm.VM)] = vm
		}
	}
	for _, saved := range memo.VMs {
		if h.detached[keyOf(saved.VM.VM)] != nil {
			continue
		}
		vm := new(saved.VM)
		vm.began, vm.carried, vm.recalled = min(vm.Since().UnixNano(), since.UnixNano()), saved.Carried, true
		if vm.Ended {
			h.detached[keyOf(vm.VM)], w.ended = vm, appendBounded(w.ended, vm, maxEnded)
		} else {
			h.vms[keyOf(vm.VM)] = vm
		}
	}
	w.hosts[addr] = h
	return h
}
