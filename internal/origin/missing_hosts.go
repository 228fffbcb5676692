package origin

import (
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

const (
	racksFile    = "racks.json"
	racksVersion = 1
	endedFile    = "ended.json"
	endedVersion = 1
	// musterPause is the least time between looks at the catalogue's hosts, for each of them.
	musterPause = 500 * time.Microsecond
	// memoPause is the least time between saves, for each host in the file. That bounds the writes to a few hundred kB a second.
	memoPause = 5 * time.Millisecond
	// endedPause is the same for each VM that has ended.
	endedPause = 3 * time.Millisecond
)

// rememberHosts carries the watcher's memos and ended VMs over restarts, and lists the hosts that have not come back. The catalogue knows which there are.
func (o *Origin) rememberHosts(path string) {
	if o.witness { // no host calls it
		return
	}
	// Without the first file hosts are missing, in no rack. Without the second, images' figures are marked as partial.
	hosts := memoFile[[]dashboard.Memo]{disk: o.disk, path: path, version: racksVersion, current: o.watcher.Memos,
		pause: func(memos []dashboard.Memo) time.Duration { return time.Duration(len(memos)) * memoPause }}
	ended := memoFile[dashboard.Past]{disk: o.disk, path: filepath.Join(o.dir, endedFile), version: endedVersion, current: o.watcher.Past,
		pause: func(past dashboard.Past) time.Duration { return time.Duration(len(past.Ended)) * endedPause }}
	recall := o.watcher.BeginRecall() // check-ins and lookups do not wait for the files, which are large in a large farm
	o.tasks.Go(func() {
		recall(hosts.load(), ended.load())
		defer func() { _ = ended.save() }()
		muster := muster{expected: map[string]bool{}}
		muster.known, _ = o.listedHosts()
		if !retry.Sleep(o.ctx, returnTime) {
			return
		}
		o.followHosts(&muster)
		o.every(dashboard.Period, "save the hosts' labels and troubles", func() error {
			if time.Since(muster.looked) > time.Duration(len(muster.known))*musterPause {
				o.followHosts(&muster)
			}
			return errors.Join(hosts.saveIfDue(), ended.saveIfDue())
		})
		_ = hosts.save() // only what operators see depends on it
	})
}

// muster is how far the watcher has followed the catalogue's hosts.
type muster struct {
	looked   time.Time
	known    map[string]string // addresses by ID, at the last look
	expected map[string]bool   // by address. Each is expected once, so that a missing host can lapse
}

// listedHosts returns the addresses by ID of the catalogue's hosts that are worth showing, and whether each is drained, by address and ID.
func (o *Origin) listedHosts() (addrs map[string]string, drained map[string]map[string]bool) {
	addrs, drained = map[string]string{}, map[string]map[string]bool{}
	clock := o.catalog.Clock()
	for id, host := range o.catalog.Hosts() {
		// A converted catalogue may have a row with no address, which stands for unknown hosts.
		if host.HasLeft() || host.Silence(clock) > dashboard.MissingLife || originapi.CheckAddress(host.Addr) != nil {
			continue
		}
		if drained[host.Addr] == nil {
			drained[host.Addr] = map[string]bool{}
		}
		addrs[id], drained[host.Addr][id] = host.Addr, host.Drained
	}
	return addrs, drained
}

// followHosts lists the hosts that the catalogue has gained, from whichever origin, and drops those that it has forgotten.
// A new one has until the next look to check in here too.
func (o *Origin) followHosts(m *muster) {
	now, drained := o.listedHosts()
	for id, addr := range now {
		if m.known[id] == addr && !m.expected[addr] {
			m.expected[addr] = true
			o.watcher.Expect(addr, !slices.Contains(slices.Collect(maps.Values(drained[addr])), false)) // any of its IDs may be the latest
		}
	}
	o.watcher.FollowDrains(drained)
	for id, addr := range m.known {
		if _, stays := now[id]; !stays && drained[addr] == nil {
			delete(m.expected, addr)
			o.unlist(addr)
		}
	}
	m.known, m.looked = now, time.Now()
}

// unlist stops showing a host, unless it is up, and reports whether it was shown.
func (o *Origin) unlist(addr string) bool {
	if o.roster.Up(addr) {
		return false
	}
	inRoster := o.roster.Forget(addr)
	return o.watcher.Forget(addr) || inRoster
}
