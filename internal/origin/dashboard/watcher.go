package dashboard

import (
	"cmp"
	"context"
	"sync"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/pieceserver"
	"swarmboot/internal/origin/roster"
)

const (
	// Period is the time that one Sample covers.
	Period     = time.Second
	maxLags    = 8
	maxSamples = 300
	maxEnded   = 20_000 // VMs remembered after they have gone: more than the largest farm's storm
	// MissingLife is how long a host is listed after it has gone.
	MissingLife = 24 * time.Hour
)

// Source is the origin that is watched.
type Source interface {
	Addr() string
	Hosts() []roster.Host
	Stats() pieceserver.Stats
	Health() Health
	Others() []Origin
	Images() []catalog.Listing // the oldest first
	// Unheld lists those of Images that the origin does not hold, if it can tell so quickly and has the same images as a receipt's holder.
	Unheld(as catalog.Receipt) (_ []catalog.Listing, known bool)
}

// Watcher remembers what reports forget: past traffic, detached VMs and hosts that have gone.
type Watcher struct {
	source  Source
	started time.Time

	mu        sync.Mutex
	hosts     map[string]*host
	recalled  map[string]Memo // of the hosts that are not listed yet
	ended     []*VM           // oldest first
	forgotten time.Time       // see noteForgotten
	records   []StormRecord   // the latest first; replaced, never changed
	recorded  originapi.Reads // total.Reads when they were last brought up to date unasked
	unsettled bool            // a storm was then still going on
	dropped   LastTrouble     // of the hosts that are no longer listed
	total     Sample          // since started
	sampled   Sample          // total, as it was at the end of the last sample
	samples   []Sample        // oldest first
}

type host struct {
	roster.Host                  // its Report is the last one counted
	listed       bool            // in the roster at the last look
	statedDrains map[string]bool // see FollowDrains; replaced, never changed
	Incidents
	fromPeers, fromOrigins int64           // its part of the watcher's total
	lags                   []time.Duration // by which the origin's clock was ahead of the dates of its latest reports
	unheardSince           time.Time       // if it is known from a memo: when it went down, or else the origin's start
	disksAsOf              time.Time       // the first report with its present disks
	vms                    map[vmKey]*VM
	detached               map[vmKey]*VM // those in its last report, all ended
}

// vmKey tells apart VMs that had one name, and the guests that had one disk.
type vmKey struct {
	name  string
	since int64
}

func keyOf(vm originapi.VM) vmKey { return vmKey{vm.Name, vm.Since().UnixNano()} }

// New returns a watcher that knows nothing yet.
func New(source Source) *Watcher {
	return &Watcher{source: source, started: time.Now(), hosts: map[string]*host{}, recalled: map[string]Memo{}}
}

// Run takes a sample every Period until ctx ends.
func (w *Watcher) Run(ctx context.Context) {
	tick := time.NewTicker(Period)
	defer tick.Stop()
	record := time.NewTicker(recordPeriod)
	defer record.Stop()
	for {
		select {
		case <-record.C:
			w.recordStorms()
		case <-tick.C:
			w.sample()
		case <-ctx.Done():
			return
		}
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
			h = w.add(now.Addr)
		}
		if now.Down && now.Since.Equal(h.Since) { // another origin may have heard from it since
			now.Drain = h.Drain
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
		if time.Since(h.Since) > MissingLife || len(w.hosts) > roster.MaxHosts {
			w.drop(h)
		}
	}
	w.followMoves()
}

func (w *Watcher) drop(h *host) {
	for _, vm := range h.vms {
		vm.orphaned = true
	}
	w.end(h.vms)
	w.dropped.add(h.Incidents)
	delete(w.hosts, h.Addr)
}

func (w *Watcher) end(vms map[vmKey]*VM) {
	for _, vm := range vms {
		vm.Ended, vm.EndedAt = true, cmp.Or(vm.EndedAt, time.Now())
		if len(w.ended) == maxEnded {
			w.noteForgotten(w.ended[0].bootEnd())
		}
		w.ended = appendBounded(w.ended, vm, maxEnded)
	}
}

func appendBounded[T any](list []T, item T, limit int) []T {
	return append(list[max(0, len(list)+1-limit):], item)
}
