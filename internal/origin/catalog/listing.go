package catalog

import (
	"maps"
	"slices"

	"swarmboot/internal/image/store"
)

// Listing is an image as an operator sees it.
type Listing struct {
	store.Record
	Held  bool     `json:"held,omitempty"` // by the origin that lists it
	Hosts []string `json:"hosts"`          // those with a VM on it, running or kept
	Tags  []string `json:"tags"`
	// Removed is set only in an Inventory's Removed, and in an Overview.
	Removed bool `json:"removed,omitempty"`
}

// Listings returns the images, oldest first. A disputed name is there once for each digest.
func (r *Replica) Listings() []Listing {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.listings()
}

func (r *Replica) listings() []Listing {
	listings, users, tags := []Listing{}, r.users(), map[string][]string{}
	for _, tag := range sortedKeys(r.tags.rows) {
		for _, move := range r.tags.rows[tag].standing() { // a disputed tag may be meant for any of them
			tags[move.Image] = append(tags[move.Image], tag)
		}
	}
	for _, name := range r.names.rows {
		for _, record := range name.Records {
			record.Unfinished = name.Unfinished
			l := Listing{Record: record, Held: r.held[record.Name].Digest == record.Digest, Hosts: append([]string{}, users[record.Digest]...),
				Tags: slices.Compact(append([]string{}, tags[record.Name]...))}
			slices.Sort(l.Hosts)
			listings = append(listings, l)
		}
	}
	slices.SortFunc(listings, func(a, b Listing) int { return store.OldestFirst(a.Record, b.Record) })
	return listings
}

// Held returns the images whose data this origin has, oldest first.
func (r *Replica) Held() (live, removed []store.Record) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, record := range r.held {
		if current, isLive := r.names.rows[record.Name].record(record.Digest); isLive {
			live = append(live, current)
		} else {
			removed = append(removed, record)
		}
	}
	slices.SortFunc(live, store.OldestFirst)
	slices.SortFunc(removed, store.OldestFirst)
	return live, removed
}

// Unheld lists the images that have a name, and no record in this origin's store. Those in records may be given one.
// The others are commits that may have failed, so a record would show a guest's private writes.
func (r *Replica) Unheld() (records []store.Record, doubtful []string) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for key, name := range r.names.rows {
		if _, held := r.held[key]; held || len(name.Records) != 1 {
			continue
		}
		record := name.Records[0]
		record.Unfinished = name.Unfinished
		if name.doubtful() {
			doubtful = append(doubtful, key)
		} else {
			records = append(records, record)
		}
	}
	slices.SortFunc(records, store.OldestFirst)
	slices.Sort(doubtful)
	return records, doubtful
}

// NewlyFinished lists the commits that have succeeded, though their records here say otherwise.
func (r *Replica) NewlyFinished() (names []string) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for key, record := range r.held {
		if name := r.names.rows[key]; record.Unfinished && !name.Unfinished && !name.removed() {
			names = append(names, key)
		}
	}
	return names
}

// Holds reports whether this origin has the data of an image, removed or not.
func (r *Replica) Holds(name string) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	_, held := r.held[name]
	return held
}

// Stock is Held without the removed images that gc would free here, which are not worth copying.
func (r *Replica) Stock() (live, spared []store.Record) {
	live, removed := r.Held()
	r.mu.RLock()
	defer r.mu.RUnlock()
	return live, slices.DeleteFunc(removed, func(record store.Record) bool { return len(r.spares(record)) == 0 })
}

// Lacks reports whether this origin should copy an image of another's Stock: it is live, or a host may need it.
// Remembered releases do not count, since the other may lack them, and what any origin spares must be on all.
func (r *Replica) Lacks(record store.Record) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	name, known := r.names.rows[record.Name]
	_, held := r.held[record.Name]
	return known && !held && (!name.removed() || slices.ContainsFunc(slices.Collect(maps.Values(r.hosts.rows)), func(host Host) bool {
		return slices.Contains(host.Uses, record.Digest) || host.mayHaveAttached(record.Name, name)
	}))
}
