package origin

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/statefile"
)

const (
	racksFile    = "racks.json"
	racksVersion = 1
	// musterPause is the least time between looks at the catalogue's hosts, for each of them.
	musterPause = 500 * time.Microsecond
	// memoPause is the least time between saves, for each host in the file. That bounds the writes to a few hundred kB a second.
	memoPause = 5 * time.Millisecond
)

// rememberHosts carries the watcher's memos over restarts, and lists the hosts that have not come back. The catalogue knows which there are.
func (o *Origin) rememberHosts(path string) {
	if o.witness { // no host calls it
		return
	}
	var saved []dashboard.Memo
	recall := o.watcher.BeginRecall() // check-ins and lookups do not wait for the file, which is large in a large farm
	save := func() (err error) {
		if now := o.watcher.Memos(); !reflect.DeepEqual(now, saved) {
			err = statefile.Write(o.disk, path, racksVersion, now)
			if err == nil {
				saved = now
			}
		}
		return err
	}
	o.tasks.Go(func() {
		saved, _ = statefile.Read[[]dashboard.Memo](o.disk, path, racksVersion) // without it they are missing, in no rack
		recall(saved)
		muster := muster{expected: map[string]bool{}}
		muster.known, _ = o.listedHosts()
		if !retry.Sleep(o.ctx, returnTime) {
			return
		}
		o.followHosts(&muster)
		lastSave := time.Now()
		o.every(dashboard.Period, "save the hosts' labels and troubles", func() error {
			if time.Since(muster.looked) > time.Duration(len(muster.known))*musterPause {
				o.followHosts(&muster)
			}
			if time.Since(lastSave) < time.Duration(len(saved))*memoPause {
				return nil
			}
			lastSave = time.Now()
			return save()
		})
		_ = save() // only what operators see depends on it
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
