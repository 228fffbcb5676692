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
	// memoPause is the least time between saves, for each host in the file. That bounds the writes to a few hundred kB a second.
	memoPause = 5 * time.Millisecond
)

// rememberHosts carries the watcher's memos over restarts, and lists the hosts that have not come back. The catalogue knows which there are.
func (o *Origin) rememberHosts(path string) {
	saved, _ := statefile.Read[[]dashboard.Memo](o.disk, path, racksVersion) // without it they are missing, in no rack
	o.watcher.Recall(saved)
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
		muster := muster{known: o.hostAddresses(), expected: map[string]bool{}}
		if !retry.Sleep(o.ctx, returnTime) {
			return
		}
		o.followHosts(&muster)
		lastSave := time.Now()
		o.every(dashboard.Period, "save the hosts' labels and troubles", func() error {
			o.followHosts(&muster)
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
	known    map[string]string // addresses by ID, at the last look
	expected map[string]bool   // by address. Each is expected once, so that a missing host can lapse
}

func (o *Origin) hostAddresses() map[string]string {
	addrs := map[string]string{}
	for id, host := range o.catalog.Hosts() {
		if originapi.CheckAddress(host.Addr) == nil { // a converted catalogue may have a row that stands for unknown hosts
			addrs[id] = host.Addr
		}
	}
	return addrs
}

// followHosts lists the hosts that the catalogue has gained, from whichever origin, and drops those that it has forgotten.
// A new one has until the next look to check in here too.
func (o *Origin) followHosts(m *muster) {
	now, drained := o.hostAddresses(), map[string]map[string]bool{}
	for id, addr := range now {
		if drained[addr] == nil {
			drained[addr] = map[string]bool{}
		}
		drained[addr][id] = o.catalog.Host(id).Drained
	}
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
	m.known = now
}

// unlist stops showing a host, unless it is up, and reports whether it was shown.
func (o *Origin) unlist(addr string) bool {
	if o.roster.Up(addr) {
		return false
	}
	inRoster := o.roster.Forget(addr)
	return o.watcher.Forget(addr) || inRoster
}
