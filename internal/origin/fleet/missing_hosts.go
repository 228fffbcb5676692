package fleet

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

// RememberHosts carries the watcher's memos and ended VMs over restarts, and lists the hosts that have not come back.
// The catalogue knows which there are.
func (f *Fleet) RememberHosts() {
	// Without the first file hosts are missing, in no rack. Without the second, images' figures are marked as partial.
	hosts := memoFile[[]dashboard.Memo]{disk: f.config.FS, path: filepath.Join(f.config.Dir, racksFile), version: racksVersion,
		current: f.config.Watcher.Memos, pause: func(memos []dashboard.Memo) time.Duration { return time.Duration(len(memos)) * memoPause }}
	ended := memoFile[dashboard.Past]{disk: f.config.FS, path: filepath.Join(f.config.Dir, endedFile), version: endedVersion,
		current: f.config.Watcher.Past, pause: func(past dashboard.Past) time.Duration { return time.Duration(len(past.Ended)) * endedPause }}
	recall := f.config.Watcher.BeginRecall() // check-ins and lookups do not wait for the files, which are large in a large farm
	f.config.Tasks.Go(func() {
		recall(hosts.load(), ended.load())
		defer func() { _ = ended.save() }()
		muster := muster{expected: map[string]bool{}}
		muster.known, _ = f.listedHosts()
		if !retry.Sleep(f.ctx, ReturnTime) {
			return
		}
		f.followHosts(&muster)
		f.config.Tasks.Every(dashboard.Period, "save the hosts' labels and troubles", func() error {
			if time.Since(muster.looked) > time.Duration(len(muster.known))*musterPause {
				f.followHosts(&muster)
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
func (f *Fleet) listedHosts() (addrs map[string]string, drained map[string]map[string]bool) {
	addrs, drained = map[string]string{}, map[string]map[string]bool{}
	clock := f.config.Catalog.Clock()
	for id, host := range f.config.Catalog.Hosts() {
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
func (f *Fleet) followHosts(m *muster) {
	now, drained := f.listedHosts()
	for id, addr := range now {
		if m.known[id] == addr && !m.expected[addr] {
			m.expected[addr] = true
			f.config.Watcher.Expect(addr, !slices.Contains(slices.Collect(maps.Values(drained[addr])), false)) // any of its IDs may be the latest
		}
	}
	f.config.Watcher.FollowDrains(drained)
	for id, addr := range m.known {
		if now[id] != addr && drained[addr] == nil {
			delete(m.expected, addr)
			f.Unlist(addr)
		}
	}
	m.known, m.looked = now, time.Now()
}

// Unlist stops showing a host, unless it is up, and reports whether it was shown.
func (f *Fleet) Unlist(addr string) bool {
	if f.config.Roster.Up(addr) {
		return false
	}
	inRoster := f.config.Roster.Forget(addr)
	return f.config.Watcher.Forget(addr) || inRoster
}
