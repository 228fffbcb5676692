package dashboard

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/health"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/swarm/grid"
)

const (
	// RecentImages is how many of the newest images a terminal and the metrics show.
	RecentImages = 20
	maxTroubled  = 100 // hosts in a terminal
	maxSlowest   = 5
	maxListed    = 10
)

// View describes the farm now.
func (w *Watcher) View(query originapi.WatchQuery) View {
	own := w.source.Health()
	v, vms, warmth := w.snapshot(query, own.Key)
	v.Served, v.Health = w.source.Stats(), own
	if query.Brief {
		if unheld, known := w.source.Unheld(query.As); known {
			v.Health.shelveAllBut(unheld)
		} else {
			v.Health.shelve(w.source.Images())
		}
		return View{Counts: v.Counts, Served: v.Served, Health: v.Health}
	}
	listings, others := w.source.Images(), w.source.Others()
	v.Health.shelve(listings)
	for i := range others {
		others[i].spellOut(listings)
	}
	slices.SortFunc(v.Disks, byHost)
	slices.SortFunc(v.Hosts, byPlace)
	v.Images = sumImages(listings, slowestFirst(vms), warmth, v.wholeSince)
	v.Storms, v.Bottlenecks = w.judgeStorms(listings, v.Images, v.wholeSince), v.bottlenecks(vms)
	v.setOrigins(append([]Origin{v.Origin(w.source.Addr())}, others...))
	var stranded []VM // listed after the others, so that a dead rack buries nothing
	var ended []*VM
	for _, vm := range vms {
		if vm.inProgress() && len(v.Booting) < maxListed {
			v.Booting = append(v.Booting, *vm)
		}
		switch {
		case vm.Ended:
			ended = append(ended, vm)
		case vm.Failed() || vm.stuck() || vm.GaveUp() || vm.Interrupted || vm.refused():
			v.Failing = append(v.Failing, *vm)
		case vm.stranded():
			stranded = append(stranded, *vm)
		}
		if vm.Name == query.VM {
			v.Named = append(v.Named, *vm)
		}
	}
	v.Failing = append(v.Failing, stranded...)
	for _, vm := range endedInTrouble(ended) {
		v.Failing = append(v.Failing, *vm)
	}
	if query.Find != "" {
		v.find(query.Find, vms)
	}
	v.Named = latestFirst(v.Named)
	return v
}

// slowestFirst sorts VMs in place.
func slowestFirst(vms []*VM) []*VM {
	slices.SortFunc(vms, func(a, b *VM) int {
		if a.Boot != b.Boot {
			return cmp.Compare(b.Boot, a.Boot)
		}
		return cmp.Or(strings.Compare(a.Name, b.Name), strings.Compare(a.Host, b.Host))
	})
	return vms
}

// snapshot returns a view with its hosts, VMs that will not change, and how warm each image is.
func (w *Watcher) snapshot(query originapi.WatchQuery, key keys.Trust) (View, []*VM, map[string]Warmth) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.look()
	// JSON shows lists as lists even when they are empty.
	v := View{Taken: time.Now(), Started: w.started, Total: w.total, Samples: append([]Sample{}, w.samples...),
		Hosts: make([]Host, 0, len(w.hosts)), Booting: []VM{}, Failing: []VM{}, Named: []VM{}, LastTrouble: w.dropped, wholeSince: w.wholeSince()}
	if query.Disks {
		v.Disks, v.DiskLists = w.disks(query.Image), w.diskLists()
	}
	complaints, warmth, sites, attached, up := map[string]complaints{}, map[string]Warmth{}, siteSums{}, 0, 0
	for _, h := range w.hosts {
		attached += len(h.vms)
		v.add(h.Incidents)
		if !h.serves() {
			continue
		}
		up++
		for _, vm := range h.Report.Awaiting {
			if vm.Name == query.VM {
				v.Named = append(v.Named, VM{VM: vm, Host: h.Addr, Hostname: h.Report.Hostname, Site: h.Site, Rack: h.Rack, Awaiting: true})
			}
		}
		for _, suspect := range h.Report.Suspects {
			against := complaints[suspect]
			against.suspected++
			if slices.Contains(h.Report.Unreachable, suspect) {
				against.undialled++
			}
			complaints[suspect] = against
		}
		countWarmth(warmth, h.Report.Images)
	}
	// One accuser is too few where there can be two: a host on a bad link suspects everyone.
	accusers := min(2, max(1, up-1))
	vms, copies := append(make([]*VM, 0, len(w.ended)+attached), w.ended...), make([]VM, 0, attached)
	for _, h := range w.hosts {
		out := Host{Addr: h.Addr, Name: h.Report.Hostname, Site: h.Site, Rack: h.Rack, VMs: len(h.vms)}
		out.State, out.Why = h.state(complaints[h.Addr], accusers, key)
		for _, vm := range h.vms {
			copies = append(copies, *vm)
			copied := &copies[len(copies)-1]
			copied.HostMissing, vms = h.Down, append(vms, copied)
			if vm.Booting && out.State == Up {
				out.State = Booting
			}
		}
		v.Hosts = append(v.Hosts, out)
		v.Counts.add(h, out.State)
		sites.add(h, out.State)
	}
	v.Sites = sites.list()
	return v, vms, warmth
}

func (h *host) serves() bool { return !h.Down && h.Drain != grid.Drained }

// complaints counts the neighbours that suspect a host, and those of them that cannot connect to it.
type complaints struct{ suspected, undialled int }

// state is the most pressing thing about a host, and why if that is trouble.
func (h *host) state(against complaints, accusers int, originsKey keys.Trust) (State, string) {
	ago := func(t time.Time) time.Duration { return time.Since(t).Round(time.Second) }
	var waiting time.Duration
	for _, vm := range h.vms {
		waiting = max(waiting, vm.WaitingFor)
	}
	var mismatch string
	if !h.Reported.IsZero() {
		mismatch = h.Report.Key.Mismatch(originsKey)
	}
	switch {
	case h.Drain == grid.Drained && (h.Down || mismatch == ""): // one that runs needs the right key to come back
		return Drained, ""
	case h.Down:
		return Missing, fmt.Sprint("not checked in for ", ago(h.Since))
	case h.Report.Problem != "":
		return Faulty, h.Report.Problem
	case time.Since(h.Failed) < health.Memory:
		return Faulty, fmt.Sprintf("%s, %v ago", h.Failure, ago(h.Failed))
	case mismatch != "":
		return OtherKey, mismatch
	case h.Clash:
		return Slow, "several hosts have this address: give each its own with --advertise"
	case against.undialled >= accusers:
		return Unreachable, fmt.Sprintf("%d of its neighbours cannot connect to it: check its firewall, or set --advertise", against.undialled)
	case waiting > originapi.SlowRead:
		return Slow, fmt.Sprintf("a read has waited for %s, on %s", Span(waiting), cmp.Or(strings.Join(h.Report.Awaited, " and "), "its disk, or no source can be reached"))
	case time.Since(h.Paused) < health.Memory:
		return Slow, fmt.Sprintf("its node was paused for %.0f s, %v ago", h.PausedFor.Seconds(), ago(h.Paused))
	case against.suspected >= accusers:
		return Slow, fmt.Sprintf("suspected by %d of its neighbours", against.suspected)
	case time.Since(h.SlowRead) < health.Memory:
		return Slow, fmt.Sprintf("a read took over 2 s, %v ago%s", ago(h.SlowRead), h.culprit())
	case h.Drain == grid.Draining:
		return Draining, ""
	default:
		return Up, ""
	}
}

func byPlace(a, b Host) int {
	return cmp.Or(naturally(a.Site, b.Site), naturally(a.Rack, b.Rack), naturally(a.Addr, b.Addr))
}

// naturally puts rack2 before rack10.
func naturally(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b)) }
