package origin

import (
	"maps"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/platform/keys"
)

// duePeriod is the pause between looks at the hosts' keys.
const duePeriod = 5 * time.Second

// dueCallers has the keys that were due at a command's latest call, by name. No daemon reports those of pipelines and people.
type dueCallers struct{ sync.Map }

func (d *dueCallers) note(role keys.Role, key keys.Standing) {
	if role == keys.Node || role == keys.Origin {
		return
	}
	if key.Due {
		d.Store(key.Name, key)
	} else {
		d.Delete(key.Name)
	}
}

// findDueKeys notes the keys of hosts and commands that will soon expire.
func (o *Origin) findDueKeys() error {
	due := map[string]bool{}
	for _, host := range o.roster.Hosts() {
		if key := host.Report.KeyStanding; key.Due && !host.Down {
			due[key.String()] = true
		}
	}
	revoked := o.peers.ring.Revocations()
	for name, noted := range o.keyBook.due.Range {
		key := noted.(keys.Standing)
		if time.Now().After(key.Expires) || slices.ContainsFunc(revoked, func(v keys.Revocation) bool { return v.Name == key.Name }) {
			o.keyBook.due.CompareAndDelete(name, noted)
		} else {
			due[key.String()] = true
		}
	}
	o.condition.dueKeys.Store(new(slices.Collect(maps.Keys(due))))
	return nil
}

// dueKeys describes the keys that will soon expire: its own, its hosts', its callers' and the witnesses'.
func (o *Origin) dueKeys() []string {
	due := slices.Concat(*o.condition.dueKeys.Load(), o.condition.others.Load().dueKeys)
	if own := o.peers.ring.Standing(); own.Due {
		due = append(due, own.String())
	}
	slices.Sort(due)
	return slices.Compact(due)
}
