package origin

import (
	"cmp"
	"slices"

	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/swarm/grid"
)

const (
	racksFile    = "racks.json"
	racksVersion = 1
)

// rememberHosts lists the hosts that have not come back since the start. The catalogue knows which
// there are, and a file knows their racks and which were drained.
func (o *Origin) rememberHosts(path string) {
	saved, _ := statefile.Read[[]grid.Member](o.disk, path, racksVersion) // without it they are missing, in no rack
	if !retry.Sleep(o.ctx, returnTime) {
		return
	}
	last := map[string]grid.Member{}
	for _, member := range saved {
		last[member.Addr] = member
	}
	for _, host := range o.catalog.Hosts() {
		o.watcher.Expect(cmp.Or(last[host.Addr], grid.Member{Addr: host.Addr}))
	}
	save := func() (err error) {
		if now := o.watcher.Members(); !slices.Equal(now, saved) {
			if err = statefile.Write(o.disk, path, racksVersion, now); err == nil {
				saved = now
			}
		}
		return err
	}
	o.every(dashboard.Period, "save the hosts' racks", save)
	_ = save() // only labels depend on it
}
