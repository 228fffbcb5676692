package origin

import (
	"maps"
	"slices"
	"time"
)

// duePeriod is the pause between looks at the hosts' keys.
const duePeriod = 5 * time.Second

// findDueKeys notes the keys of hosts that will soon expire.
func (o *Origin) findDueKeys() error {
	due := map[string]bool{}
	for _, host := range o.roster.Hosts() {
		if key := host.Report.KeyStanding; key.Due && !host.Down {
			due[key.String()] = true
		}
	}
	o.condition.dueKeys.Store(new(slices.Collect(maps.Keys(due))))
	return nil
}

// dueKeys describes the keys that will soon expire: its own, its hosts' and the witnesses'.
func (o *Origin) dueKeys() []string {
	due := slices.Concat(*o.condition.dueKeys.Load(), o.condition.others.Load().dueKeys)
	if own := o.peers.ring.Standing(); own.Due {
		due = append(due, own.String())
	}
	slices.Sort(due)
	return slices.Compact(due)
}
