// Package dashboard turns the hosts' reports into an operator's view of the farm.
// It runs on an origin, beside the paths of pieces and check-ins and never on them.
package dashboard

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/pieceserver"
	"swarmboot/internal/origin/roster"
	"swarmboot/internal/swarm/grid"
)

const (
	// Period is the time that one Sample covers.
	Period      = time.Second
	maxSamples  = 300
	maxEnded    = 10_000         // VMs remembered after they have gone
	missingLife = 24 * time.Hour // how long a host is listed after it has gone
)

// Source is the origin that is watched.
type Source interface {
	Addr() string
	Hosts() []roster.Host
	Stats() pieceserver.Stats
	Health() Health
	Others() []Origin
	Images() []catalog.Listing // the oldest first
}

// Watcher remembers what reports forget: past traffic, detached VMs and hosts that have gone.
type Watcher struct {
	source  Source
	started time.Time

	mu      sync.Mutex
	hosts   map[string]*host
	ended   []*VM    // oldest first
	total   Sample   // since started
	sampled Sample   // total, as it was at the end of the last sample
	samples []Sample // oldest first
}

type host struct {
	roster.Host           // its Report is the last one counted
	listed      bool      // in the roster at the last look
	slowRead    time.Time // when it last reported a read over the bound
	paused      time.Time // when it last reported a pause
	failed      time.Time // when it last reported a failed read or write
	failure     string
	vms         map[vmKey]*VM
	detached    map[vmKey]*VM // those in its last report, all ended
}

// vmKey tells apart VMs that had one name.
type vmKey struct {
	name     string
	attached int64
}

// New returns a watcher that knows nothing yet.
func New(source Source) *Watcher {
	return &Watcher{source: source, started: time.Now(), hosts: map[string]*host{}}
}

// Run takes a sample every Period until ctx ends.
func (w *Watcher) Run(ctx context.Context) {
	tick := time.NewTicker(Period)
	defer tick.Stop()
	for {
		select {
		case <-tick.C:
			w.sample()
		case <-ctx.Done():
			return
		}
	}
}

// Members lists the hosts by address, without saying which are down.
func (w *Watcher) Members() []grid.Member {
	w.mu.Lock()
	defer w.mu.Unlock()
	members := make([]grid.Member, 0, len(w.hosts))
	for _, addr := range slices.Sorted(maps.Keys(w.hosts)) {
		members = append(members, grid.Member{Addr: addr, Rack: w.hosts[addr].Rack, Drain: w.hosts[addr].Drain})
	}
	return members
}

// Expect lists a host as down, unless it has checked in.
func (w *Watcher) Expect(member grid.Member) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if member.Down = true; member.Addr != "" && w.hosts[member.Addr] == nil {
		w.hosts[member.Addr] = &host{Host: roster.Host{Member: member, Since: w.started}}
	}
}

// Forget stops listing a host that has left the roster, and reports whether it was listed.
func (w *Watcher) Forget(addr string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	h := w.hosts[addr]
	if h != nil {
		w.drop(h)
	}
	return h != nil
}

func (w *Watcher) sample() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.look()
	w.samples = appendBounded(w.samples, w.total.Plus(-1, w.sampled), maxSamples)
	w.sampled = w.total
}

// look counts the reports that have come since the last look.
func (w *Watcher) look() {
	for _, h := range w.hosts {
		h.listed = false
	}
	for _, now := range w.source.Hosts() {
		h := w.hosts[now.Addr]
		if h == nil {
			h = &host{}
			w.hosts[now.Addr] = h
		}
		h.listed, h.Member, h.Since, h.Clash = true, now.Member, now.Since, now.Clash
		if now.Reported.After(h.Reported) {
			w.count(h, now.Report, now.Reported)
			h.Reported, h.Report = now.Reported, now.Report
		}
	}
	for _, h := range w.hosts {
		if h.listed {
			continue
		}
		if !h.Down {
			h.Down, h.Since = true, time.Now()
		}
		if time.Since(h.Since) > missingLife || len(w.hosts) > roster.MaxHosts {
			w.drop(h)
		}
	}
}

func (w *Watcher) drop(h *host) {
	w.end(h.vms)
	delete(w.hosts, h.Addr)
}

func (w *Watcher) end(vms map[vmKey]*VM) {
	for _, vm := range vms {
		vm.Ended = true
		w.ended = appendBounded(w.ended, vm, maxEnded)
	}
}

// count adds what a report has that the host's last one had not.
func (w *Watcher) count(h *host, report originapi.Report, at time.Time) {
	news := sampleOf(report)
	switch {
	case h.Reported.IsZero() && report.Started.Before(w.started):
		news, h.Report.Pause = Sample{}, report.Pause // it happened at some unknown time before the origin started
	case report.Started.Equal(h.Report.Started):
		news = news.Plus(-1, sampleOf(h.Report))
	default: // the node has restarted, and so have its VMs' counts
		for _, vm := range h.vms {
			vm.restarted(at.Sub(h.Reported))
		}
		h.paused = time.Time{}
	}
	w.total = w.total.Plus(1, news)
	if news.Reads.Slow() > 0 {
		h.slowRead = time.Now()
	}
	if report.Pause.To.After(h.Report.Pause.To) {
		h.paused = time.Now()
	}
	if news.Reads.Failed+news.FailedWrites > 0 {
		h.failed, h.failure = time.Now(), failureIn(report)
	}
	// Pieces belong to no one VM, so the VMs that were busy share the host's bytes.
	busy := w.updateVMs(h, report)
	for _, vm := range busy {
		vm.FromPeers += news.FromPeers / int64(len(busy))
		vm.FromOrigins += news.FromOrigins / int64(len(busy))
	}
}

// updateVMs returns the VMs that were new, booting or reading since the last report.
func (w *Watcher) updateVMs(h *host, report originapi.Report) (busy []*VM) {
	reported, detached := report.VMs, report.Detached
	gone := map[vmKey]*VM{}
	maps.Copy(gone, h.vms)
	h.vms = make(map[vmKey]*VM, len(reported))
	for _, now := range reported {
		if now.Kept {
			continue
		}
		key := vmKey{now.Name, now.Attached.UnixNano()}
		vm, known := gone[key]
		if !known {
			vm = &VM{Host: h.Addr, Hostname: report.Hostname}
		}
		if vm.update(now) || !known || now.Booting {
			busy = append(busy, vm)
		}
		h.vms[key] = vm
		delete(gone, key)
	}
	before := h.detached
	h.detached = make(map[vmKey]*VM, len(detached))
	for _, last := range detached {
		key := vmKey{last.Name, last.Attached.UnixNano()}
		vm := before[key]
		if vm == nil && h.vms[key] == nil {
			vm = cmp.Or(gone[key], &VM{Host: h.Addr, Hostname: report.Hostname})
			if vm.update(last) && !last.Booting {
				busy = append(busy, vm)
			}
			gone[key] = vm
		}
		h.detached[key] = vm
	}
	for _, vm := range gone {
		if vm.Booting || vm.Reads == 0 {
			busy = append(busy, vm)
		}
	}
	w.end(gone)
	return busy
}

func sampleOf(report originapi.Report) Sample {
	return Sample{FromPeers: report.FromPeers, FromOrigins: report.FromOrigins, Reads: report.Reads, FailedWrites: report.FailedWrites}
}

// failureIn names the newest VM whose reads or writes have failed.
func failureIn(report originapi.Report) string {
	failure, newest := "a guest's read or write failed", time.Time{}
	for _, vm := range slices.Concat(report.VMs, report.Detached) {
		if vm.Failed() && !vm.Attached.Before(newest) {
			failure, newest = fmt.Sprintf("VM %s had an I/O error (%s)", vm.Name, vm.Failure), vm.Attached
		}
	}
	return failure
}

func appendBounded[T any](list []T, item T, limit int) []T {
	return append(list[max(0, len(list)+1-limit):], item)
}
