package catalog

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

// Hear takes in what hosts say, and lets them attach every image that is held here.
// Once SaveHosts has run, Resolve needs no write for them. It ignores those that Admit refuses.
func (r *Replica) Hear(callers ...Caller) {
	var horizon uint64
	r.mu.RLock()
	for _, record := range r.held {
		horizon = max(horizon, r.names.rows[record.Name].rank())
	}
	r.mu.RUnlock()
	hosts := map[string]Host{}
	for _, caller := range callers {
		if r.Admit(caller) == nil {
			hosts[caller.ID] = Host{Statement: r.heardAs(caller.Statement), Horizon: horizon}
		}
	}
	r.apply(Facts{Hosts: hosts})
}

// widenHorizons takes it that every host may have attached every image so far, since an origin is lost with what it had seen.
func (r *Replica) widenHorizons() {
	r.mu.RLock()
	newest := r.newest()
	r.mu.RUnlock()
	hosts := r.Hosts()
	for id, host := range hosts {
		host.Horizon = newest
		hosts[id] = host
	}
	r.apply(Facts{Hosts: hosts})
}

// Admit returns ErrCloned if the caller lacks its ID's secret, or if another folder has spoken under the ID. That one keeps it.
// If the two speak to origins that are apart, Host.join finds it out later, and neither keeps it.
func (r *Replica) Admit(caller Caller) error {
	if !caller.proven() || !r.Host(caller.ID).admits(caller.Statement) {
		return ErrCloned
	}
	return nil
}

// Host returns what is known of a host, if anything.
func (r *Replica) Host(id string) Host {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.hosts.rows[id]
}

// Hosts returns the hosts that are not forgotten, by ID.
func (r *Replica) Hosts() map[string]Host {
	r.mu.RLock()
	defer r.mu.RUnlock()
	hosts := maps.Clone(r.hosts.rows)
	maps.DeleteFunc(hosts, func(_ string, h Host) bool { return h.Forgotten })
	return hosts
}

// Spare is a host's claim on a removed image's data.
type Spare struct {
	Image string `json:"image"`
	Host  string `json:"host"` // its address
	ID    string `json:"id"`
	InUse bool   `json:"in_use"` // otherwise it has not said that nothing stands on the image
	Up    bool   `json:"up"`     // for the origin to fill in
}

// spares lists the hosts for which a removed image must stay: all that can have attached it and have not released it.
func (r *Replica) spares(record store.Record) (spares []Spare) {
	for id, host := range r.hosts.rows {
		if inUse := slices.Contains(host.Uses, record.Digest); inUse || r.released.mayNeed(id, host, record.Name, r.names.rows[record.Name]) {
			spares = append(spares, Spare{Image: record.Name, Host: host.Addr, ID: id, InUse: inUse})
		}
	}
	return spares
}

// mayHaveAttached reports whether a host could have attached an image, and has not released it.
// Every origin had told of its hosts when an image was freed, so no unknown one has that.
func (h Host) mayHaveAttached(name string, row Name) bool {
	return h.covers(row.Seq) && !listed(h.Released, name) && (!row.Freed || !IsUnknownHosts(h.Addr))
}

// Collectable says what this origin may free, and for whom it spares the other removed images.
// A dry run also counts the names in assume as removed, and is not to be acted on.
func (r *Replica) Collectable(ctx context.Context, q Quorum, assume []string) (plan store.Plan, spares []Spare, err error) {
	// Only a removal from before the meeting has reached every origin by its end. None answers for the
	// image after that, so the horizons that the meeting brings are final.
	_, removed := r.Held()
	m, err := r.meet(ctx, Quorum{Runs: q.Runs}, false)
	if err == nil {
		err = cmp.Or(m.intact(), m.judged())
	}
	if err != nil {
		return plan, nil, err
	}
	if len(removed) > 0 { // hosts release nothing for a catalogue that has lost its farm
		r.found()
	}
	r.forgetReleases()
	plan, spares = r.plan(removed, assume)
	return plan, spares, r.Bury()
}

func (r *Replica) plan(removed []store.Record, assume []string) (plan store.Plan, spares []Spare) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, name := range assume {
		if record, held := r.held[name]; held {
			removed = append(removed, record)
		}
	}
	for _, record := range removed {
		claims := r.spares(record)
		spares = append(spares, claims...)
		if len(claims) == 0 {
			plan.Free = append(plan.Free, record.Name)
		}
	}
	plan.Keep = slices.Collect(maps.Keys(r.users()))
	return plan, spares
}

// users returns, for each digest in use, its hosts' addresses. The caller holds mu.
func (r *Replica) users() map[piece.Name][]string {
	users := map[piece.Name][]string{}
	for _, host := range r.hosts.rows {
		for _, digest := range host.Uses {
			users[digest] = append(users[digest], host.Addr)
		}
	}
	return users
}
